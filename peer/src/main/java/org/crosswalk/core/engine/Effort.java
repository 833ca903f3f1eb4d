package org.crosswalk.core.engine;

import org.crosswalk.core.replay.Rows;

/** As a batch's pacer, measures the work of an own transaction by its looks at rows, and the bytes that it reads and writes. */
final class Effort implements Runnable {
    /** What entering an ordinary row takes. */
    private static final int LOOKS_FOR_A_ROW = 16;

    // In bytes.
    private static final int READ_FOR_A_LOOK = 512;
    private static final int WRITTEN_FOR_A_LOOK = 256;

    private final Rows rows;
    private final long allowance;
    private final Runnable whenSpent;
    private long looks;
    private long bulkBefore;

    /** Calls {@code whenSpent} each time that the work of so many rows has been done. */
    Effort(Rows rows, int count, Runnable whenSpent) {
        this.rows = rows;
        this.whenSpent = whenSpent;
        allowance = (long) count * LOOKS_FOR_A_ROW;
        bulkBefore = bulk();
    }

    /** In looks. */
    private long bulk() {
        return rows.bytesInHand() / READ_FOR_A_LOOK + rows.batch.bytesPut() / WRITTEN_FOR_A_LOOK;
    }

    @Override
    public void run() {
        if (++looks + bulk() - bulkBefore > allowance) {
            looks = 0;
            bulkBefore = bulk();
            whenSpent.run();
        }
    }
}
