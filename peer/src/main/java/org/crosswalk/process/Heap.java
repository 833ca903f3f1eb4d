package org.crosswalk.process;

import java.time.Duration;

/**
 * Gives back the heap that a burst of work left behind. The serial collector shrinks only after a full collection, and
 * a heap that has grown large may never need another.
 */
final class Heap {
    private static final long SMALL_BYTES = 96 << 20;
    private static final Duration PAUSE = Duration.ofSeconds(20);

    private long lastBytes;
    private long changedAtNs = System.nanoTime();
    private long shrunkToBytes;

    /** Collects if the heap is much larger than it last had to be, and has stopped growing. */
    void shrinkIfSlack() {
        long bytes = Runtime.getRuntime().totalMemory();
        long nowNs = System.nanoTime();
        if (bytes != lastBytes) {
            lastBytes = bytes;
            changedAtNs = nowNs;
            shrunkToBytes = Math.min(shrunkToBytes, bytes);
        }
        long steadyNs = nowNs - changedAtNs;
        // What was still in use at the last collection may have been let go since.
        boolean due = bytes > shrunkToBytes * 3 / 2 ? steadyNs > PAUSE.toNanos() : steadyNs > 10 * PAUSE.toNanos();
        if (bytes > SMALL_BYTES && due) {
            System.gc();
            shrunkToBytes = Runtime.getRuntime().totalMemory();
            changedAtNs = nowNs;
        }
    }
}
