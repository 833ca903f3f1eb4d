package org.crosswalk.core.engine;

import org.crosswalk.core.store.Batch;

/** As a batch's pacer, measures the work of an own transaction by its looks at rows and the bytes that it writes. */
final class Effort implements Runnable {
    /** What entering an ordinary row takes. */
    private static final int LOOKS_FOR_A_ROW = 16;

    private static final int BYTES_FOR_A_LOOK = 256;

    private final Batch batch;
    private final long allowance;
    private final Runnable whenSpent;
    private long looks;
    private long bytesBefore;

    /** Calls {@code whenSpent} each time that the work of so many rows has been done. */
    Effort(Batch batch, int rows, Runnable whenSpent) {
        this.batch = batch;
        this.whenSpent = whenSpent;
        allowance = (long) rows * LOOKS_FOR_A_ROW;
        bytesBefore = batch.bytesPut();
    }

    @Override
    public void run() {
        if (++looks + (batch.bytesPut() - bytesBefore) / BYTES_FOR_A_LOOK > allowance) {
            looks = 0;
            bytesBefore = batch.bytesPut();
            whenSpent.run();
        }
    }
}
