package org.crosswalk.lab.rivals;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import org.crosswalk.lab.week.Latencies;
import org.crosswalk.lab.week.Parallel;

/** One spell of transactions at one peer, each timed from its acknowledgement until a query at another finds it. */
final class Load {
    private static final int LOOK_EVERY_MS = 2;
    private static final int OLDEST_SOUGHT = 50;
    private static final int STEADY_CLIENTS = 32;
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(30);

    final Latencies acknowledged = new Latencies();
    final Latencies shown = new Latencies();

    private final Register register;
    private final int watchedPeer;

    /** When each transaction was acknowledged, by the id of its last row. */
    private final Map<Long, Long> awaited = new ConcurrentSkipListMap<>();

    private final Random gaps = new Random(1);
    private long lastDue;

    Load(Register register, int watchedPeer) {
        this.register = register;
        this.watchedPeer = watchedPeer;
    }

    /** Each client commits as fast as it is answered. Returns the rows a second until the last one showed. */
    double flood(int clients, int transactions, int rowsEach) throws IOException, InterruptedException {
        AtomicInteger left = new AtomicInteger(transactions);
        long start = System.nanoTime();
        watch(clients, () -> {
            while (left.getAndDecrement() > 0) {
                commit(rowsEach, System.nanoTime());
            }
        });
        return 1e9 * transactions * rowsEach / (System.nanoTime() - start);
    }

    /** Transactions fall due at random moments, for as long as the test accepts their nanoseconds since the start. */
    void steady(double perSecond, int rowsEach, LongPredicate goesOn) throws IOException, InterruptedException {
        long start = System.nanoTime();
        watch(STEADY_CLIENTS, () -> {
            for (long due = nextDue(perSecond); goesOn.test(due); due = nextDue(perSecond)) {
                Thread.sleep(Duration.ofNanos(start + due - System.nanoTime()));
                if (goesOn.test(due)) {
                    commit(rowsEach, start + due);
                }
            }
        });
    }

    private synchronized long nextDue(double perSecond) {
        lastDue += (long) (gaps.nextExponential() * 1e9 / perSecond);
        return lastDue;
    }

    private void commit(int rows, long due) throws IOException {
        long last = register.enter(rows);
        long now = System.nanoTime();
        awaited.put(last, now);
        synchronized (acknowledged) {
            acknowledged.record(now - due, 1);
        }
    }

    private void watch(int clients, Parallel.Job client) throws IOException, InterruptedException {
        AtomicInteger working = new AtomicInteger(clients);
        Parallel jobs = new Parallel();
        for (int i = 0; i < clients; i++) {
            jobs.add(() -> {
                client.run();
                working.decrementAndGet();
            });
        }
        jobs.add(() -> {
            while (working.get() > 0 || !awaited.isEmpty()) {
                if (!look()) {
                    Thread.sleep(LOOK_EVERY_MS);
                }
            }
        });
        jobs.run(clients + 1);
    }

    /** Says whether it found any. Every system keeps one origin's order, so asking for the oldest few is enough. */
    private boolean look() throws IOException {
        List<Long> oldest = awaited.keySet().stream().limit(OLDEST_SOUGHT).toList();
        if (oldest.isEmpty()) {
            return false;
        }
        if (System.nanoTime() - Objects.requireNonNull(awaited.get(oldest.getFirst())) > LONGEST_WAIT.toNanos()) {
            throw new IOException("exam " + oldest.getFirst() + " never reached peer " + watchedPeer);
        }
        String ids = oldest.stream().map(String::valueOf).collect(joining(", "));
        List<List<String>> found = register.chain.query(watchedPeer, "SELECT id FROM exam WHERE id IN (" + ids + ")");
        long now = System.nanoTime();
        for (List<String> row : found) {
            shown.record(now - Objects.requireNonNull(awaited.remove(Long.valueOf(row.getFirst()))), 1);
        }
        return !found.isEmpty();
    }
}
