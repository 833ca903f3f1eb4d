package org.crosswalk.host.process;

import java.time.Duration;

/**
 * Keeps the heap in proportion to what is in use. The serial collector lets promoted garbage grow the heap to its limit
 * before it makes a full collection, and only that shrinks it.
 */
final class Heap {
    private static final long SMALL_BYTES = 96 << 20;
    private static final Duration PAUSE = Duration.ofSeconds(20);

    private long collectedToBytes;
    private long dueAtNs = System.nanoTime();

    /** Collects if the heap has grown by half, and now and then while it stays large and the peer has time for that. */
    void shrinkIfSlack(boolean isStrained) {
        long bytes = Runtime.getRuntime().totalMemory();
        boolean hasGrown = bytes > collectedToBytes * 3 / 2;
        if (bytes > SMALL_BYTES && (hasGrown || (!isStrained && System.nanoTime() - dueAtNs > 0))) {
            System.gc();
            collectedToBytes = Runtime.getRuntime().totalMemory();
            // What a burst of work still holds will soon be let go.
            dueAtNs = System.nanoTime() + PAUSE.multipliedBy(hasGrown ? 1 : 10).toNanos();
        }
    }
}
