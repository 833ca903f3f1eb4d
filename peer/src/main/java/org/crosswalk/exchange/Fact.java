package org.crosswalk.exchange;

import java.util.Set;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

/**
 * One value for one cell, as it was spelt when it arrived.
 *
 * @param column a position, or {@link Relation#EXISTS}
 * @param source the transaction that entered it
 * @param reference see {@link Entry#reference}
 * @param flags its kind, whether it failed, and its sharing
 * @param conversions how often it was changed on its way
 * @param depth the cost of the steps on its way that could make rows without end
 * @param row the {@link OriginRow} that it was entered in; for an update or an erasure, see {@link Entry#row}
 */
public record Fact(
        int column,
        Value value,
        Stamp source,
        Stamp reference,
        int flags,
        int conversions,
        int depth,
        long row,
        Contributors others,
        Ages ages) {
    public static final int DEFAULT = 1;
    public static final int INVENTED = 2;
    public static final int STOPGAP = 4;
    public static final int PATCH = 8;
    public static final int ERASURE = 16;
    public static final int REPLACING = 32;
    public static final int FAILED = 64;

    /** Its sharing is {@code SAME_SOURCE} or more. */
    public static final int SHARED = 128;

    /** Its sharing is {@code ANY_SOURCE}, so its source is only the start of a run. */
    public static final int RESTATED = 256;

    /** It is {@link Inherited}. */
    public static final int INHERITED = 512;

    /** It was logged here as an update of a row that was entered here. What rules make of it is a plain value. */
    public static final int OWN_UPDATE = 1024;

    /** It was logged here in an own row whose parent was not, or recalled for one; or see {@link #isOverriding}. Rules do not pass that on. */
    public static final int UNDER_DERIVED_PARENT = 2048;

    /** It was logged with an edit, as what its author saw in a cell that the edit needs on its way. Only repetitions of rules read it. */
    public static final int RECALLED = 4096;

    /** It was computed from several cells that it can flow back into, as a total from its parts. */
    public static final int COMBINED = 8192;

    /** It takes the place of a linked placeholder that is known to be something else, and so is no evidence of what that is. */
    public static final int MOVED = 1 << 20;

    /** It was looked up in the parent to which an update has moved its row, and has that update's source. So it corrects nothing. */
    public static final int LOOKED_UP = 1 << 21;

    /** It came to its row's origin under another key, and has been taken to the row there. */
    public static final int STRAYED = 1 << 22;

    /** The kinds that count only with an existence that they {@linkplain #belongsTo belong to}. */
    public static final int TIED = PATCH | OWN_UPDATE;

    /** A cycle that converts is ended long before this; it is the last resort. */
    public static final int MAX_CONVERSIONS = 250;

    static final int KIND = DEFAULT | INVENTED | STOPGAP | PATCH | ERASURE | REPLACING;

    /** The cell of an alias that says what its placeholder stands for. */
    public static final int BINDING = 0;

    /** One that is as old as its source. */
    public Fact(
            int column,
            Value value,
            Stamp source,
            Stamp reference,
            int flags,
            int conversions,
            int depth,
            long row,
            Contributors others) {
        this(column, value, source, reference, flags, conversions, depth, row, others, Ages.NONE);
    }

    /** One that only its source has had a part in. */
    public Fact(
            int column, Value value, Stamp source, Stamp reference, int flags, int conversions, int depth, long row) {
        this(column, value, source, reference, flags, conversions, depth, row, Contributors.NONE);
    }

    /** One that stands for no one row. */
    public Fact(int column, Value value, Stamp source, Stamp reference, int flags, int conversions, int depth) {
        this(column, value, source, reference, flags, conversions, depth, OriginRow.NONE);
    }

    Fact with(Contributors contributors) {
        return new Fact(column, value, source, reference, flags, conversions, depth, row, contributors, ages);
    }

    Fact with(Ages older) {
        return older.equals(ages)
                ? this
                : new Fact(column, value, source, reference, flags, conversions, depth, row, others, older);
    }

    public static Fact binding(Value value, Stamp source) {
        return inAlias(BINDING, value, source);
    }

    public static Fact inAlias(int column, Value value, Stamp source) {
        return new Fact(column, value, source, source, 0, 0, 0);
    }

    /** Whether it has any of these flags. */
    public boolean is(int any) {
        return (flags & any) != 0;
    }

    /** Whether it is recalled only until its cell has another value, as a parent's are for the own rows under it. */
    public boolean isRecalledWhileCurrent() {
        return is(RECALLED) && is(UNDER_DERIVED_PARENT);
    }

    /** Whether, at this peer, it is an entry of a row that was entered there, and no copy of one that has come back. */
    public boolean isOfOwnRowAt(int peer) {
        return source.origin() == peer && !is(PATCH | RECALLED | STOPGAP) && conversions == (is(DEFAULT) ? 1 : 0);
    }

    /** Whether it is a patch that was logged here without markers for some values that its author saw. */
    public boolean isOverriding() {
        return is(UNDER_DERIVED_PARENT) && is(PATCH) && !is(RECALLED);
    }

    /** Whether this patch beats a value whatever their ranks, since its author has seen that. */
    boolean overrides(Fact other) {
        return isOverriding()
                && column == other.column
                && source.origin() != other.source.origin()
                && !reference.isBefore(other.source)
                && !other.isLaterThan(source);
    }

    /** Whether a later transaction has had a part in it. That opens no way for an erasure, whose author could not see it. */
    public boolean isLaterThan(Stamp transaction) {
        return transaction.isBefore(source) || others.hasOneAfter(transaction);
    }

    /** The transaction that entered its value, which for a recalled one is not its source. */
    public Stamp enteredIn() {
        return is(RECALLED) ? reference : source;
    }

    /** Whether it comes of an update that has put a value in place of another. */
    public boolean isUpdate() {
        return is(REPLACING | PATCH) && !is(ERASURE);
    }

    /** Whether it is a patch that has strayed, and this is the table in which it has found its row. */
    public boolean hasStrayedTo(int table) {
        return is(STRAYED) && !is(ERASURE) && OriginRow.table(row) == table;
    }

    /** Whether it is a real value that somebody has entered in a column. */
    public boolean statesValue() {
        return column != Relation.EXISTS && value.isReal() && !is(DEFAULT | STOPGAP);
    }

    /** Whether it is a placeholder that an update has put in place of a real value. It counts as the id that it stands for would. */
    public boolean isChosenPlaceholder() {
        return is(REPLACING)
                && !is(DEFAULT | STOPGAP)
                && Names.isBindable(value)
                && !(is(INVENTED) && Policy.isLinked(value));
    }

    /** For an existence: since when its row has been there, as far as it says. */
    public Stamp age() {
        return source.min(ages.ofRow());
    }

    /** Whether this patch or own update can have been made in the row that has this existence. */
    public boolean belongsTo(Fact existence) {
        if (is(OWN_UPDATE)) {
            return row == existence.row;
        }
        return !reference.isBefore(existence.age())
                && !OriginRow.areRivals(row, existence.row)
                && !(OriginRow.isKnown(row) && (existence.row == OriginRow.MENTIONED || existence.is(RESTATED)));
    }

    public boolean isOfFamily(Fact other) {
        return row == other.row && isKin(other);
    }

    /** Whether the other is of its family, or would be had it not been merely mentioned. */
    private boolean speaksFor(Fact other) {
        return (row == other.row || (other.row == OriginRow.MENTIONED && !other.is(PATCH))) && isKin(other);
    }

    private boolean isKin(Fact other) {
        return column == other.column
                && ((flags ^ other.flags) & KIND) == 0
                && source.equals(other.source)
                && reference.equals(other.reference);
    }

    /** Whether the other does not stand beside this one. A stopgap yields only to an existence that is spelt in its row. */
    public boolean outranks(Fact other, boolean areSpeltAlike) {
        return conversions < other.conversions
                && (speaksFor(other)
                        || (areSpeltAlike
                                && other.is(STOPGAP)
                                && column == Relation.EXISTS
                                && !is(ERASURE)
                                && source.equals(other.source)
                                && reference.equals(other.reference)));
    }

    /** Whether they are equal but for their depth. */
    public boolean saysSame(Fact other) {
        return conversions == other.conversions
                && flags == other.flags
                && isOfFamily(other)
                && value.equals(other.value)
                && others.equals(other.others)
                && ages.equals(other.ages);
    }

    /** The same fact as it counts in a table. Its suspects have only decided where it may go. */
    public Fact withoutSuspects() {
        return others.suspects().isEmpty() ? this : with(Contributors.of(others.transactions(), Set.of()));
    }

    /** Whether nothing can be observed of the other while this one is there, here or further on. */
    boolean dominates(Fact other) {
        if (depth > other.depth || conversions >= other.conversions) {
            return depth <= other.depth && (saysSame(other) || hasFewerSuspects(other));
        }
        // Evidence binds a linked placeholder even in a worse copy, and a failed copy meets fewer reads.
        return speaksFor(other)
                && is(COMBINED) == other.is(COMBINED)
                && (other.is(LOOKED_UP) || !is(LOOKED_UP))
                && ages.cover(other.ages)
                && (others.isEmpty() || other.others.suspects().containsAll(others.suspects()))
                && (!Policy.isLinked(other.value) || value.equals(other.value))
                && (other.is(FAILED) || !is(FAILED));
    }

    private boolean hasFewerSuspects(Fact other) {
        return others.suspects().size() < other.others.suspects().size()
                && other.others.suspects().containsAll(others.suspects())
                && withoutSuspects().saysSame(other.withoutSuspects());
    }

    // The generated methods go through method handles, which only the optimising compiler sees through.
    @Override
    public boolean equals(Object other) {
        return other instanceof Fact fact && depth == fact.depth && saysSame(fact);
    }

    @Override
    public int hashCode() {
        return ((source.hashCode() * 31 + column) * 31 + flags) * 31
                + conversions
                + 251 * value.hashCode()
                + (others.isEmpty() ? 0 : others.hashCode());
    }
}
