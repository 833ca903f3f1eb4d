package org.crosswalk.exchange;

import org.crosswalk.plan.Relation;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;

/**
 * What a transaction logs for one cell.
 *
 * @param column a position, or {@link Relation#EXISTS}
 * @param reference for a marker, the source that it is aimed at; for a patch, the latest source that its author saw in the
 *     row; else since when its origin has said this value
 * @param patch whether it is an edit of a row that was entered elsewhere
 * @param replacing whether the cell showed a real value before. For a marker, this and {@code patch} give its reach
 * @param row for a marker, the {@link OriginRow} of what it is aimed at; for an update, that of the existence that its author
 *     saw
 * @param isUnderDerivedParent see {@link Fact#UNDER_DERIVED_PARENT}
 * @param ages only an existence has any. It replaces nothing, so they are announced by the bit of {@code replacing}
 */
public record Entry(
        int column,
        Kind kind,
        Value value,
        Stamp reference,
        boolean patch,
        boolean replacing,
        long row,
        boolean isUnderDerivedParent,
        Ages ages) {
    public static final Value TRUE = new Value.Bool(true);

    private static final Kind[] KINDS = Kind.values();

    /** Stored by position. */
    public enum Kind {
        VALUE,
        DEFAULT,
        /** A marker: a local edit overrides the facts of one source in this cell. */
        REJECT,
        /** A marker that also travels, with the value that it ends, to ask that value's origin to drop it. */
        ERASE,
        /** A marker that also lifts those which its target logged in this cell. */
        UNDO,
        /** The default of a column that was added later. Reading the log adds it, so it is never stored. */
        LATE_DEFAULT,
        /** What a cell showed that an edit needs on its way, with the source of that as its reference. It never shows. */
        RECALLED,
        /** A value that is {@link Fact#MOVED}. */
        MOVE
    }

    public Entry(int column, Kind kind, Value value, Stamp reference, boolean patch, boolean replacing, long row) {
        this(column, kind, value, reference, patch, replacing, row, false, Ages.NONE);
    }

    /** One that names no row. */
    public Entry(int column, Kind kind, Value value, Stamp reference, boolean patch, boolean replacing) {
        this(column, kind, value, reference, patch, replacing, OriginRow.NONE);
    }

    /** A value that is no patch, and begins a run. */
    public static Entry of(int column, Kind kind, Value value, Stamp transaction) {
        return new Entry(column, kind, value, transaction, false, false);
    }

    /** What is recalled {@linkplain Fact#isRecalledWhileCurrent while it is current}. Only an existence names a row. */
    public static Entry recalling(int column, Value value, Stamp source, long row) {
        return new Entry(column, Kind.RECALLED, value, source, false, false, row, true, Ages.NONE);
    }

    /** The marker that overrides a fact. */
    public static Entry ending(Fact fact, boolean travels) {
        boolean isWide = fact.is(Fact.INHERITED);
        long row = fact.column() == Relation.EXISTS && fact.is(Fact.RESTATED) ? OriginRow.GATHERED : fact.row();
        return travels
                ? new Entry(fact.column(), Kind.ERASE, fact.value(), fact.source(), isWide, false, row)
                : new Entry(fact.column(), Kind.REJECT, Value.NULL, fact.source(), isWide, false, row);
    }

    /** The marker for setting a cell to NULL, which has no value with which to beat this peer's earlier updates of that row. */
    public static Entry clearing(int column, long row, Stamp transaction) {
        return new Entry(column, Kind.REJECT, Value.NULL, transaction, false, true, row);
    }

    Marker marker(Stamp transaction, long edit) {
        return new Marker(column, reference, transaction, kind == Kind.UNDO, edit, reach(), row);
    }

    /** Of a marker. */
    public Marker.Reach reach() {
        if (patch) {
            return replacing ? Marker.Reach.FILLING : Marker.Reach.WIDE;
        }
        return replacing ? Marker.Reach.CLEARING : Marker.Reach.EXACT;
    }

    public boolean isMarker() {
        return !isValue() && kind != Kind.RECALLED && !isDefault();
    }

    /** Whether it is a value that was entered. */
    public boolean isValue() {
        return kind == Kind.VALUE || kind == Kind.MOVE;
    }

    private boolean isDefault() {
        return kind == Kind.DEFAULT || kind == Kind.LATE_DEFAULT;
    }

    /** Whether it is a fact, as all are but the markers that stay here. */
    public boolean travels() {
        return kind != Kind.REJECT && kind != Kind.UNDO;
    }

    /** The fact of an entry that {@linkplain #travels travels}, and is in this write of a transaction. */
    public Fact fact(Transaction transaction, int write) {
        // Like an erasure, a recalled existence names a row, and does not say that it is there.
        boolean isErasure = kind == Kind.ERASE || (kind == Kind.RECALLED && column == Relation.EXISTS);
        int flags = (isDefault() ? Fact.DEFAULT : 0)
                | (isErasure ? Fact.ERASURE | Fact.PATCH : 0)
                | (kind == Kind.RECALLED ? Fact.DEFAULT | Fact.RECALLED : 0)
                | (patch ? Fact.PATCH : 0)
                | (kind == Kind.MOVE ? Fact.MOVED : 0)
                | (isValue() && !patch && row != OriginRow.NONE ? Fact.OWN_UPDATE : 0)
                | (isUnderDerivedParent ? Fact.UNDER_DERIVED_PARENT : 0)
                | (replacing ? Fact.REPLACING : 0);
        long origin = (flags & Fact.TIED) != 0 ? row : OriginRow.of(transaction, write);
        return new Fact(
                column,
                value,
                transaction.stamp(),
                reference,
                flags,
                isDefault() ? 1 : 0,
                0,
                origin,
                Contributors.NONE,
                ages);
    }

    public static Entry read(Decoder in, Stamp transaction) {
        int head = in.octet();
        int column = in.integer() - 1;
        Kind kind = KINDS[head & 7];
        boolean hasAges = (head & 16) != 0 && column == Relation.EXISTS && kind == Kind.VALUE;
        return new Entry(
                column,
                kind,
                in.value(),
                (head & 32) != 0 ? Stamp.read(in) : transaction,
                (head & 8) != 0,
                (head & 16) != 0 && !hasAges,
                (head & 64) != 0 ? in.fixed64() : OriginRow.NONE,
                (head & 128) != 0,
                hasAges ? Ages.read(in) : Ages.NONE);
    }

    @SuppressWarnings("EnumOrdinal")
    public void write(Encoder out, Stamp transaction) {
        boolean refers = !reference.equals(transaction);
        boolean namesRow = row != OriginRow.NONE;
        out.octet(kind.ordinal()
                        | (patch ? 8 : 0)
                        | (replacing || !ages.isEmpty() ? 16 : 0)
                        | (refers ? 32 : 0)
                        | (namesRow ? 64 : 0)
                        | (isUnderDerivedParent ? 128 : 0))
                .number(column + 1)
                .value(value);
        if (refers) {
            reference.write(out);
        }
        if (namesRow) {
            out.fixed64(row);
        }
        if (!ages.isEmpty()) {
            ages.write(out);
        }
    }
}
