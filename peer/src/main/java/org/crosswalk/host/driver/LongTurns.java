package org.crosswalk.host.driver;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.crosswalk.host.rocks.RocksStore;
import org.jspecify.annotations.Nullable;

/**
 * Reports each long turn, with where its time went. The core reads no clock, so a second thread looks at the stack of a turn that lasts.
 * The engine's thread makes all calls but {@link #close}, which follows its last turn.
 */
final class LongTurns implements AutoCloseable {
    static final long LONG_NS = MILLISECONDS.toNanos(200);

    private static final long LOOK_EVERY_NS = LONG_NS / 2;
    private static final int MOST_PLACES = 4;

    /** A turn that is under way, and where the looks have found it. */
    private record Turn(Thread thread, long startNs, Multiset<String> places) {}

    private final List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();
    private final Consumer<String> log;
    private final byte[] schedulerAtStart = new byte[64];
    private @Nullable RandomAccessFile scheduler;
    private @Nullable Thread observer;
    private long collectedMs;
    private long lateNs;
    private long syncNs;

    private volatile @Nullable Turn turn;
    private volatile long lastStartNs;
    private volatile boolean isObserverAsleep;

    LongTurns(Consumer<String> log) {
        this.log = log;
    }

    /** {@code dueNs} is when the turn should have begun. */
    void begin(long dueNs) {
        if (observer == null) {
            scheduler = openScheduler();
            observer = Thread.ofPlatform().name("long turns").daemon().start(this::observe);
        }
        readScheduler(schedulerAtStart);
        collectedMs = collectedMs();
        syncNs = 0;
        lastStartNs = System.nanoTime();
        lateNs = Math.max(0, lastStartNs - dueNs);
        turn = new Turn(Thread.currentThread(), lastStartNs, ConcurrentHashMultiset.create());
        if (isObserverAsleep) {
            LockSupport.unpark(observer);
        }
    }

    void syncedSince(long startNs) {
        syncNs = System.nanoTime() - startNs;
    }

    void end() {
        Turn ended = turn;
        turn = null;
        long tookNs = System.nanoTime() - lastStartNs;
        if (ended == null || lateNs + tookNs < LONG_NS) {
            return;
        }
        byte[] schedulerAtEnd = new byte[schedulerAtStart.length];
        readScheduler(schedulerAtEnd);
        String places = Multisets.copyHighestCountFirst(ended.places()).entrySet().stream()
                .limit(MOST_PLACES)
                .map(place -> place.getElement() + " " + place.getCount())
                .collect(joining(", "));
        log.accept(String.format(
                Locale.ROOT,
                "a long turn of %d ms: late %d, work %d, sync %d; on a core %d, waiting for one %d, collector %d%s",
                NANOSECONDS.toMillis(lateNs + tookNs),
                NANOSECONDS.toMillis(lateNs),
                NANOSECONDS.toMillis(tookNs - syncNs),
                NANOSECONDS.toMillis(syncNs),
                millis(schedulerAtEnd, 0) - millis(schedulerAtStart, 0),
                millis(schedulerAtEnd, 1) - millis(schedulerAtStart, 1),
                collectedMs() - collectedMs,
                places.isEmpty() ? "" : "; seen in " + places));
    }

    private void observe() {
        while (!Thread.currentThread().isInterrupted()) {
            long startBeforeNs = lastStartNs;
            LockSupport.parkNanos(LOOK_EVERY_NS);
            if (turn instanceof Turn now && System.nanoTime() - now.startNs() >= LONG_NS) {
                now.places().add(place(now.thread().getStackTrace()));
            }
            // A peer with nothing to do must not wake its machine ten times a second.
            isObserverAsleep = true;
            if (turn == null && lastStartNs == startBeforeNs) {
                LockSupport.park();
            }
            isObserverAsleep = false;
        }
    }

    /** Names the part of the turn by the first method that the engine or its driver has called, and adds the store's if it is in one. */
    static String place(StackTraceElement[] innermostFirst) {
        StackTraceElement part = null;
        StackTraceElement store = null;
        for (StackTraceElement frame : innermostFirst) {
            String type = outerClass(frame);
            if (type.equals(Driver.class.getName())) {
                break;
            } else if (type.equals(RocksStore.class.getName())) {
                store = frame;
            }
            if (type.startsWith("org.crosswalk.") && !type.endsWith("Engine")) {
                part = frame;
            }
        }
        String place = part == null ? "Driver" : nameOf(part);
        return store == null || nameOf(store).equals(place) ? place : place + "/" + nameOf(store);
    }

    /** No pattern is used here: on a full machine all peers have long turns, and each look has many frames. */
    private static String outerClass(StackTraceElement frame) {
        int end = frame.getClassName().indexOf('$');
        return end < 0 ? frame.getClassName() : frame.getClassName().substring(0, end);
    }

    private static String nameOf(StackTraceElement frame) {
        String type = outerClass(frame);
        String method = frame.getMethodName();
        return type.substring(type.lastIndexOf('.') + 1) + "."
                + (method.startsWith("lambda$") ? method.split("\\$", -1)[1] : method);
    }

    private long collectedMs() {
        long ms = 0;
        for (GarbageCollectorMXBean collector : collectors) {
            ms += collector.getCollectionTime();
        }
        return ms;
    }

    /** Only Linux has the file. Elsewhere its two times are given as 0. */
    private static @Nullable RandomAccessFile openScheduler() {
        try {
            return new RandomAccessFile(Tick.SCHEDULER.toFile(), "r");
        } catch (IOException _) {
            return null;
        }
    }

    private void readScheduler(byte[] line) {
        try {
            if (scheduler != null) {
                scheduler.seek(0);
                var _ = scheduler.read(line);
            }
        } catch (IOException _) {
            // A report is not worth a failed turn.
        }
    }

    private static long millis(byte[] line, int field) {
        String[] times = new String(line, US_ASCII).split(" ", -1);
        return times.length > 2 ? NANOSECONDS.toMillis(Long.parseLong(times[field])) : 0;
    }

    @Override
    public void close() {
        if (observer != null) {
            observer.interrupt();
        }
        try (var _ = scheduler) {
            scheduler = null;
        } catch (IOException _) {
            // It was only read.
        }
    }
}
