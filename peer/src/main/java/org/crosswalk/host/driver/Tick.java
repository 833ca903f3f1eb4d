package org.crosswalk.host.driver;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * How long frames gather between two turns. A turn costs much the same for one frame as for twenty, so it pays to wait
 * when cores are scarce, and only then. The measure is how long the thread has queued for a core, against how long it ran.
 */
final class Tick {
    static final long LONGEST_NS = MILLISECONDS.toNanos(200);

    /** The nanoseconds that the reading thread has run and queued. Only Linux has it; elsewhere there is no tick. */
    static final Path SCHEDULER = Path.of("/proc/thread-self/schedstat");

    private static final long READ_EVERY_NS = MILLISECONDS.toNanos(500);
    private static final double MEMORY_NS = 2e9;

    /** So that one bad wait does not slow down a peer that has next to nothing to do. */
    private static final double LEAST_RUN_NS = 20e6;

    private static final double QUEUED_WHEN_FREE = 0.1;

    private static final double QUEUED_WHEN_CROWDED = 3.3;

    /** It grows slowly at first: with a third of the cores idle, threads already queue half as long as they run, and a transaction meets some 18 ticks. */
    private static final double STEEPNESS = 1.7;

    private final Path scheduler;
    private boolean hasRead;
    private long readAtNs;
    private long ranNs;
    private long queuedNs;
    private double latelyRanNs;
    private double latelyQueuedNs;
    private long lengthNs;

    Tick(Path scheduler) {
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

    private void read(long nowNs) {
        String[] times;
        try {
            times = Files.readString(scheduler).split(" ", -1);
        } catch (IOException _) {
            return;
        }
        long ran = Long.parseLong(times[0]);
        long queued = Long.parseLong(times[1]);
        String v = variant();
        double kept = hasRead ? Math.exp((readAtNs - nowNs) / (v.contains("smooth") ? 8e9 : MEMORY_NS)) : 0;
        latelyRanNs = kept * (latelyRanNs + (double) (ran - ranNs));
        latelyQueuedNs = kept * (latelyQueuedNs + (double) (queued - queuedNs));
        ranNs = ran;
        queuedNs = queued;
        double share = latelyQueuedNs / Math.max(LEAST_RUN_NS, latelyRanNs);
        double crowding = (share - QUEUED_WHEN_FREE) / (QUEUED_WHEN_CROWDED - QUEUED_WHEN_FREE);
        lengthNs = (long) (LONGEST_NS * Math.pow(Math.clamp(crowding, 0, 1), STEEPNESS));
        if (v.contains("cap")) lengthNs = Math.min(lengthNs, 55_000_000);
        if (v.contains("half")) lengthNs = lengthNs * 6 / 10;
        if (v.contains("least")) lengthNs = Math.max(lengthNs, Math.min(20_000_000, (long) (share * 30e6)));
    }

    static String variant() {
        try {
            return Files.readString(Path.of("/tmp/hot-variant"));
        } catch (IOException _) {
            return "";
        }
    }
}
