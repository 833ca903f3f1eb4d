package org.crosswalk.upgrade;

import org.crosswalk.exchange.Stamp;
import org.crosswalk.log.Log;
import org.crosswalk.store.Batch;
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

    /**
     * The reference of each patch. Format 4 did not note which row its author saw, and no patch went stale. So one belongs to every row
     * that this peer has heard of until now, and to none that takes its key later.
     */
    static Stamp referenceOfPatches(Batch batch) {
        return new Stamp(Log.clockIn(batch) + 1, 0);
    }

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
