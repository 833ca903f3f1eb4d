package org.crosswalk.host.sql;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.crosswalk.model.api.Step;
import org.jspecify.annotations.Nullable;

/**
 * Where the engine, the queries and the {@link Follower} meet: the steps that the copy lacks, and the decision when to
 * apply them. That is when a query waits, when a group is full, or when they have waited long enough. Nobody does I/O
 * under its lock.
 */
final class Backlog {
    /** A round writes each page that it touches twice, however few of its rows have changed. */
    static final int GROUP_ROWS = 16_384;

    /** Past this the steps are dropped, and the follower reads them from the engine instead. */
    private static final int MAX_ROWS = 2 * GROUP_ROWS;

    /**
     * A round of work for the follower.
     *
     * @param steps the last steps up to {@code upTo}; earlier ones may be missing
     * @param sync whether it is time to make the copy durable
     */
    record Work(long upTo, List<Step> steps, boolean sync, boolean damaged, boolean last) {}

    private final ReentrantLock lock = new ReentrantLock();
    private final Condition workDue = lock.newCondition();
    private final Condition advanced = lock.newCondition();
    private final long delayNs;

    private List<Step> steps = new ArrayList<>();

    /** Here and below, a row with long texts counts as many. */
    private long rows;

    /** The latest steps that the copy does not show, whether or not the follower has taken them. */
    private final Deque<Step> unread = new ArrayDeque<>();

    /** Peers that share a disk get their steps at the same moments, and would all write their copies at once. */
    private final long phase = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE / 2);

    private long unreadRows;
    private long published;
    private long readable = SqliteWriter.UNFINISHED;
    private boolean wanted;
    private boolean damaged;
    private boolean closed;
    private boolean syncPlanned;
    private long syncAtNs;
    private long failures;
    private String lastFailure = "";

    Backlog(long published, Duration delay) {
        this.published = published;
        this.delayNs = delay.toNanos();
    }

    private long nextRoundNs() {
        long nowNs = System.nanoTime();
        return nowNs + delayNs - Math.floorMod(nowNs + phase, Math.max(1, delayNs));
    }

    void publish(List<Step> added) {
        locked(() -> {
            if (rows > MAX_ROWS) {
                steps = new ArrayList<>();
                rows = 0;
            }
            for (Step step : added) {
                steps.add(step);
                long weight = step.weight();
                rows += weight;
                published = step.number();
                unread.add(step);
                unreadRows += weight;
            }
            while (unreadRows > MAX_ROWS && unread.size() > 1) {
                dropUnread();
            }
            planSync();
            if (rows >= GROUP_ROWS
                    || added.stream().anyMatch(Step::isInParts)
                    || (readable == SqliteWriter.UNFINISHED && lock.hasWaiters(advanced))) {
                want();
            }
        });
    }

    /** Waits until a new snapshot shows every step published so far, and returns the last of them. */
    long awaitCurrent(Deadline deadline) throws InterruptedException {
        lock.lock();
        try {
            long target = published;
            long failuresBefore = failures;
            if (readable < target) {
                want();
            }
            while (closed || readable < target) {
                if (failures > failuresBefore) {
                    throw new QueryException(
                            QueryException.Reason.UNAVAILABLE,
                            "the tables cannot be brought up to date: " + lastFailure);
                }
                if (closed) {
                    throw QueryException.closed();
                }
                if (advanced.awaitNanos(deadline.remainingNs()) <= 0) {
                    throw QueryException.catchingUp();
                }
            }
            return target;
        } finally {
            lock.unlock();
        }
    }

    Work awaitWork() throws InterruptedException {
        lock.lock();
        try {
            while (!wanted && !syncIsDue()) {
                workDue.awaitNanos(syncPlanned ? syncAtNs - System.nanoTime() : TimeUnit.DAYS.toNanos(1));
            }
            Work work = new Work(published, steps, syncIsDue(), damaged, closed);
            syncPlanned &= !work.sync();
            steps = new ArrayList<>();
            rows = 0;
            wanted = false;
            damaged = false;
            return work;
        } finally {
            lock.unlock();
        }
    }

    /** A new snapshot shows this step, which may be {@link SqliteWriter#UNFINISHED}. */
    void reached(long step) {
        locked(() -> {
            readable = step;
            while (!unread.isEmpty() && unread.element().number() <= step) {
                dropUnread();
            }
            advanced.signalAll();
        });
    }

    /** Asks for a round with a sync after the usual delay, even if no step comes. */
    void planSync() {
        locked(() -> {
            if (!syncPlanned) {
                syncPlanned = true;
                syncAtNs = nextRoundNs();
                workDue.signal();
            }
        });
    }

    /** Tells the waiting queries why a round failed, and asks for another after the usual delay. */
    void failed(String reason) {
        locked(() -> {
            failures++;
            lastFailure = reason;
            advanced.signalAll();
            planSync();
        });
    }

    void reportDamage() {
        locked(() -> {
            damaged = true;
            readable = SqliteWriter.UNFINISHED;
            want();
        });
    }

    void close() {
        locked(() -> {
            closed = true;
            advanced.signalAll();
            want();
        });
    }

    /** All steps from the last that the copy shows up to the last that is published, or null if they are not at hand. */
    @Nullable
    List<Step> unread() {
        lock.lock();
        try {
            return !closed
                            && readable != SqliteWriter.UNFINISHED
                            && !unread.isEmpty()
                            && unread.element().number() <= readable + 1
                            && unread.stream().noneMatch(Step::isInParts)
                    ? List.copyOf(unread)
                    : null;
        } finally {
            lock.unlock();
        }
    }

    long published() {
        lock.lock();
        try {
            return published;
        } finally {
            lock.unlock();
        }
    }

    private void dropUnread() {
        unreadRows -= unread.remove().weight();
    }

    private void want() {
        wanted = true;
        workDue.signal();
    }

    private boolean syncIsDue() {
        return syncPlanned && System.nanoTime() - syncAtNs >= 0;
    }

    private void locked(Runnable action) {
        lock.lock();
        try {
            action.run();
        } finally {
            lock.unlock();
        }
    }
}
