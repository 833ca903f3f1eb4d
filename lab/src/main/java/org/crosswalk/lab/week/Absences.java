package org.crosswalk.lab.week;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import org.crosswalk.host.client.PeerClient;

/** Notices the faults that the driver is not told of, such as a frozen peer, so that the time after them can be judged. */
final class Absences implements AutoCloseable {
    private static final Duration EVERY = Duration.ofSeconds(2);

    /** A busy peer gives its status without waiting for a turn. */
    private static final Duration LIMIT = Duration.ofSeconds(3);

    private final RangeSet<Long> nanos = TreeRangeSet.create();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    void watch(PeerClient peer, BooleanSupplier isKnownToBeDown) {
        var _ = threads.submit(() -> {
            boolean wasAbsent = false;
            while (!threads.isShutdown()) {
                long askedNanos = System.nanoTime();
                boolean isAbsent = !isReady(peer);
                if ((isAbsent || wasAbsent) && !isKnownToBeDown.getAsBoolean()) {
                    add(Range.closed(askedNanos, System.nanoTime()));
                }
                wasAbsent = isAbsent;
                Thread.sleep(isAbsent ? Peers.RETRY_PAUSE : EVERY);
            }
            return null;
        });
    }

    private static boolean isReady(PeerClient peer) {
        try {
            return peer.withTimeout(LIMIT).status().state().equals("ready");
        } catch (IOException _) {
            return false;
        }
    }

    synchronized void add(Range<Long> absence) {
        nanos.add(absence);
    }

    /** How much of a wait came after the last absence in it. */
    synchronized Duration sinceLast(Range<Long> wait) {
        RangeSet<Long> during = nanos.subRangeSet(wait);
        return Duration.ofNanos(wait.upperEndpoint()
                - (during.isEmpty() ? wait.lowerEndpoint() : during.span().upperEndpoint()));
    }

    @Override
    public void close() {
        threads.close();
    }
}
