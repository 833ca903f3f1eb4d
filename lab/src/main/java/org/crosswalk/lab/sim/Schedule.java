package org.crosswalk.lab.sim;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/** Virtual time and the one source of chance. Events that are due together run in the order of their booking. */
final class Schedule {
    private record Event(long atMs, long order, Runnable action) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atMs).thenComparingLong(Event::order));
    private final SplittableRandom random;
    private long nowMs;
    private long booked;

    Schedule(long seed) {
        random = new SplittableRandom(seed);
    }

    long nowMs() {
        return nowMs;
    }

    SplittableRandom random() {
        return random;
    }

    /** A moment from one to {@code mostMs} milliseconds ahead. Never now, so that a busy peer cannot stop the clock. */
    long within(int mostMs) {
        return nowMs + 1 + random.nextInt(mostMs);
    }

    void at(long atMs, Runnable action) {
        events.add(new Event(Math.max(atMs, nowMs), booked++, action));
    }

    /** Runs the next event if it is due by the deadline. Otherwise moves to the deadline and returns false. */
    boolean advance(long deadlineMs) {
        if (events.isEmpty() || events.element().atMs() > deadlineMs) {
            nowMs = Math.max(nowMs, deadlineMs);
            return false;
        }
        Event event = events.remove();
        nowMs = event.atMs();
        event.action().run();
        return true;
    }
}
