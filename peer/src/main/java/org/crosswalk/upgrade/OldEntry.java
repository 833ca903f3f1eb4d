package org.crosswalk.upgrade;

import org.crosswalk.exchange.Stamp;
import org.crosswalk.value.Value;

/**
 * One value or marker for one cell, in the log or in a row.
 *
 * @param target for a marker, the source that it ends
 * @param sharing 0 for none, 1 for the same source, 2 for any
 */
record OldEntry(
        int column,
        Kind kind,
        Value value,
        Stamp source,
        Stamp target,
        int conversions,
        int depth,
        boolean patch,
        int sharing) {

    /** It never goes stale, as no patch of format 4 did. */
    static final Stamp REFERENCE_OF_PATCH = Stamp.LAST;

    /** Stored by position. */
    enum Kind {
        VALUE,
        DEFAULT,
        FAILED,
        REJECT,
        ERASE,
        UNDO;

        boolean isMarker() {
            return this == REJECT || this == ERASE || this == UNDO;
        }
    }
}
