package org.crosswalk.host.driver;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * How long frames gather between two turns. A turn costs much the same for one frame as for twenty, so it pays to wait
 * when cores are scarce, and only then. The measure is how long the thread has queued for a core, against how long it ran.
 */
class Tick {
    static final long LONGEST_NS = MILLISECONDS.toNanos(200);

    /** The nanoseconds that the reading thread has run and queued. Only Linux has it; elsewhere there is no tick. */
    static final Path SCHEDULER = Path.of("/proc/thread-self/schedstat");

    private static final long READ_EVERY_NS = MILLISECONDS.toNanos(500);
    private static final double MEMORY_NS = 2e9;

    /** So that one bad wait does not slow down a peer that has next to nothing to do. */
    private static final double LEAST_RUN_NS = 20e6;

    private static final double QUEUED_WHEN_FREE = 0.1;

    /** The tick grows evenly up to here. Each peer's measure is noisy, so a steeper end makes stragglers. See journal/what-a-turn-is-worth.md. */
    private static final double QUEUED_WHEN_CROWDED = 7.2;

    /** If running and syncing take less of the time, handing a sync to another costs more than it gains. */
    private static final double BUSY = 0.3;

    /** A full machine has slow syncs, and its many small peers must not answer that with more work. */
    private static final double LEAST_CORES_WHEN_BUSY = 0.15;

    private final Path scheduler;
    private final LongSupplier syncsNs;
    private boolean hasRead;
    private long readAtNs;
    private long ranNs;
    private long queuedNs;
    private long syncedNs;
    private double latelySyncedNs;
    private double latelyRanNs;
    private double latelyQueuedNs;
    private double latelyPassedNs;
    private boolean isBusy;
    private long lengthNs;

    /** @param syncsNs how long all syncs have taken so far, on any thread */
    Tick(Path scheduler, LongSupplier syncsNs) {
        this.syncsNs = syncsNs;
        this.scheduler = scheduler;
    }

    /** Always call it from the same thread. */
    long lengthNs(long nowNs) {
        if (!hasRead || nowNs - readAtNs >= READ_EVERY_NS) {
            read(nowNs);
            hasRead = true;
            readAtNs = nowNs;
        }
        return lengthNs;
    }

    /** Whether a turn's sync should run beside the next turn. {@code isMoreComing} if that is likely to be due soon. */
    boolean overlapsSyncs(boolean isMoreComing) {
        return isMoreComing && isBusy;
    }

    private void read(long nowNs) {
        String[] times;
        try {
            times = Files.readString(scheduler).split(" ", -1);
        } catch (IOException _) {
            return;
        }
        long ran = Long.parseLong(times[0]);
        long queued = Long.parseLong(times[1]);
        long synced = syncsNs.getAsLong();
        double kept = hasRead ? Math.exp((readAtNs - nowNs) / MEMORY_NS) : 0;
        latelyRanNs = kept * (latelyRanNs + (double) (ran - ranNs));
        latelyQueuedNs = kept * (latelyQueuedNs + (double) (queued - queuedNs));
        latelyPassedNs = kept * (latelyPassedNs + (double) (nowNs - readAtNs));
        latelySyncedNs = kept * (latelySyncedNs + (double) (synced - syncedNs));
        syncedNs = synced;
        double passedNs = Math.max(MEMORY_NS / 4, latelyPassedNs);
        double cores = latelyRanNs / passedNs;
        isBusy = cores >= LEAST_CORES_WHEN_BUSY && cores + latelySyncedNs / passedNs >= BUSY;
        ranNs = ran;
        queuedNs = queued;
        double share = latelyQueuedNs / Math.max(LEAST_RUN_NS, latelyRanNs);
        double crowding = (share - QUEUED_WHEN_FREE) / (QUEUED_WHEN_CROWDED - QUEUED_WHEN_FREE);
        lengthNs = (long) (LONGEST_NS * Math.clamp(crowding, 0, 1));
    }
}
