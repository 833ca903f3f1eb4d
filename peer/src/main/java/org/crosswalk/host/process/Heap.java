package org.crosswalk.host.process;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the heap in proportion to what is in use, and to the peer's work. The serial collector lets promoted garbage grow the heap to its
 * limit before it makes a full collection, and only that shrinks it.
 */
final class Heap {
    private static final long SMALL_BYTES = 96 << 20;
    private static final Duration PAUSE = Duration.ofSeconds(20);

    /** A smaller young heap is not worth a full collection. */
    private static final long LEAST_YOUNG_BYTES = 48 << 20;

    /** So much of a core makes a peer busy. */
    private static final double BUSY = 0.15;

    private long collectedToBytes;
    private long dueAtNs = System.nanoTime();
    private boolean hasBeenBusy;
    private @Nullable YoungHeap young;

    /**
     * Collects if the heap has grown by half, or if the work calls for twice the young heap. It also does so now and then while the heap
     * stays larger than the work needs, and the peer has time for that.
     */
    void adjust(EngineLoad load) {
        boolean isBusy = load.cores() >= BUSY;
        if (isBusy && !hasBeenBusy) {
            hasBeenBusy = true;
            young = YoungHeap.ofThisJvm();
        }
        long wantedBytes = young != null && isBusy ? young.bytesFor(load.cores()) : 0;
        long youngBytes = young == null ? 1 : young.bytes();
        boolean isCramped = wantedBytes >= Math.max(LEAST_YOUNG_BYTES, 2 * youngBytes);
        boolean isSlack = youngBytes > 2 * wantedBytes && !load.isStrained() && System.nanoTime() - dueAtNs > 0;
        long bytes = Runtime.getRuntime().totalMemory();
        boolean hasGrown = bytes > collectedToBytes * 3 / 2;
        if (isCramped || (bytes > SMALL_BYTES && (hasGrown || isSlack))) {
            if (young != null) {
                young.aimAt(wantedBytes);
            }
            System.gc();
            collectedToBytes = Runtime.getRuntime().totalMemory();
            // What a burst of work still holds will soon be let go.
            dueAtNs = System.nanoTime()
                    + PAUSE.multipliedBy(hasGrown || wantedBytes > 0 ? 1 : 10).toNanos();
        }
    }
}
