package org.crosswalk.exchange;

import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.value.Value;

/**
 * One value for one cell of a row, with the transaction that entered it.
 *
 * @param column a position, or {@link Relation#EXISTS}
 * @param target for a marker, the source of the entries that it ends; else {@link Stamp#FIRST}
 * @param conversions how often it was changed on its way
 * @param depth the cost of the steps on its way that could make rows without end
 * @param patch whether it is an edit of a row that was entered elsewhere, and so travels even when that row is gone
 */
public record Entry(
        int column,
        Kind kind,
        Value value,
        Stamp source,
        Stamp target,
        int conversions,
        int depth,
        boolean patch,
        Rule.Sharing sharing) {

    public static final Value TRUE = new Value.Bool(true);
    /** A cycle that converts is ended long before this; it is the last resort. */
    public static final int MAX_CONVERSIONS = 250;

    public enum Kind {
        /** Somebody entered it. */
        VALUE,
        /** A DEFAULT, a NULL, or something made from one. */
        DEFAULT,
        /** A mapping could not compute it. Its value is the reason as text, or NULL for a NULL in a key. */
        FAILED,
        /** A marker: a local edit overrides the target's entries in this cell. It stays at this peer. */
        REJECT,
        /** A marker that also travels, with the value that it ends, to ask the target's origin to drop that value. */
        ERASE,
        /** A marker that also ends the cuts that its target made in this cell. It stays at this peer. */
        UNDO;

        public boolean isMarker() {
            return this == ERASE || staysHere();
        }

        public boolean staysHere() {
            return this == REJECT || this == UNDO;
        }
    }

    /** An entry as a local edit makes it. A default counts as converted, so that a real value gets ahead of it. */
    public static Entry own(int column, Kind kind, Value value, Stamp source, boolean patch) {
        return new Entry(
                column, kind, value, source, Stamp.FIRST, kind == Kind.DEFAULT ? 1 : 0, 0, patch, Rule.Sharing.NONE);
    }

    /** The marker by which the local transaction {@code editor} ends this entry. */
    public Entry endedBy(Stamp editor, boolean travels) {
        return new Entry(
                column,
                travels ? Kind.ERASE : Kind.REJECT,
                travels ? value : Value.NULL,
                editor,
                source,
                0,
                0,
                true,
                Rule.Sharing.NONE);
    }

    /** The marker by which the local transaction {@code editor} takes this own entry back. It goes to the row that a marker went to. */
    public Entry undoneBy(Stamp editor) {
        return new Entry(
                column, Kind.UNDO, isMarker() ? value : Value.NULL, editor, source, 0, 0, true, Rule.Sharing.NONE);
    }

    /** What comes, in a column that was left out, with this own entry of a row's existence or with the own marker that ends one. */
    public Entry asDefault(int position, Value fallback) {
        if (!isMarker()) {
            return own(position, Kind.DEFAULT, fallback, source, false);
        }
        Entry ended = own(position, Kind.DEFAULT, fallback, target, false);
        return kind == Kind.UNDO ? ended.undoneBy(source) : ended.endedBy(source, false);
    }

    /** Whether an edit that logs this logs {@link #asDefault} too. */
    public boolean bringsDefaults() {
        return column == Relation.EXISTS && (!isMarker() || target.origin() == source.origin());
    }

    public boolean isMarker() {
        return kind.isMarker();
    }

    /** Whether it asks this peer to drop a row that it entered. */
    boolean erasesRowOf(int peer) {
        return kind == Kind.ERASE && column == Relation.EXISTS && target.origin() == peer && source.origin() != peer;
    }

    /** From which transaction on a row's history bears on this entry, if it is born in the given one at this peer. */
    Stamp needsHistoryFrom(Stamp born, int peer) {
        return kind == Kind.UNDO || erasesRowOf(peer) ? target : born;
    }

    boolean agreesWith(Entry other) {
        return value.equals(other.value) && (kind == Kind.FAILED) == (other.kind == Kind.FAILED);
    }

    // The generated methods go through method handles, which only the optimising compiler sees through.
    @Override
    public boolean equals(Object other) {
        return this == other
                || (other instanceof Entry entry
                        && column == entry.column
                        && conversions == entry.conversions
                        && source.equals(entry.source)
                        && kind == entry.kind
                        && value.equals(entry.value)
                        && target.equals(entry.target)
                        && depth == entry.depth
                        && patch == entry.patch
                        && sharing == entry.sharing);
    }

    @Override
    public int hashCode() {
        return ((source.hashCode() * 31 + column) * 31 + target.hashCode()) * 31 + conversions + 251 * value.hashCode();
    }
}
