package org.crosswalk.driver;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/** Inputs that wait for the next turn. Each says how long it may wait, and the turn starts when the first must. */
final class Inbox<T> {
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition dueSooner = lock.newCondition();
    private List<T> inputs = new ArrayList<>();
    private long dueAtMs = Long.MAX_VALUE;

    void add(T input, long patienceMs) {
        long latestMs = Clock.nowMs() + patienceMs;
        lock.lock();
        try {
            inputs.add(input);
            if (latestMs < dueAtMs) {
                dueAtMs = latestMs;
                dueSooner.signal();
            }
        } finally {
            lock.unlock();
        }
    }

    /** Waits until an input is due or the time has come, and takes all there are. */
    List<T> take(long wakeAtMs) throws InterruptedException {
        lock.lockInterruptibly();
        try {
            dueAtMs = Math.min(dueAtMs, wakeAtMs);
            for (long nowMs = Clock.nowMs(); nowMs < dueAtMs; nowMs = Clock.nowMs()) {
                var _ = dueSooner.await(dueAtMs - nowMs, MILLISECONDS);
            }
            List<T> taken = inputs;
            inputs = new ArrayList<>();
            dueAtMs = Long.MAX_VALUE;
            return taken;
        } finally {
            lock.unlock();
        }
    }
}
