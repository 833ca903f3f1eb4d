package org.crosswalk.upgrade;

import org.crosswalk.model.value.Value;

/**
 * What an old transaction says in one cell.
 *
 * @param reference of a marker: the transaction that it ends. Of a patch: the latest insert that its author saw in the row
 * @param isPatch whether the row came from elsewhere
 * @param row a hash of the insert that began the row, or 0 to 2 if there is no single one
 * @param beatsOthers a patch has beaten values for which there is no marker
 */
record OldEntry(
        int column,
        Kind kind,
        Value value,
        OldStamp reference,
        boolean isPatch,
        boolean isReplacing,
        long row,
        boolean beatsOthers) {
    /** In the place of a column: the row's existence. */
    static final int EXISTS = -1;

    private static final long LAST_UNNAMED_ROW = 2;

    /** Stored by position. REJECT, ERASE and UNDO are markers, each of which ends what one transaction said in a cell. */
    enum Kind {
        VALUE,
        DEFAULT,
        REJECT,
        ERASE,
        UNDO,
        LATE_DEFAULT,
        RECALLED,
        MOVE
    }

    static OldEntry typedNull(int column, OldStamp stamp) {
        return new OldEntry(column, Kind.REJECT, Value.NULL, stamp, false, true, 0, false);
    }

    boolean isOfRow() {
        return column == EXISTS;
    }

    boolean isValue() {
        return kind == Kind.VALUE || kind == Kind.MOVE;
    }

    /** The marker that a NULL was typed. */
    boolean clears() {
        return kind == Kind.REJECT && isReplacing && !isPatch;
    }

    boolean setsCell() {
        return isValue() || clears();
    }

    boolean ends() {
        return kind == Kind.ERASE || (kind == Kind.REJECT && !clears());
    }

    boolean undoes() {
        return kind == Kind.UNDO;
    }

    /** A delete or a NULL travelled only if an origin accepted its author's deletes when it was made. */
    boolean travels() {
        return kind == Kind.ERASE;
    }

    boolean namesRow() {
        return row < 0 || row > LAST_UNNAMED_ROW;
    }
}
