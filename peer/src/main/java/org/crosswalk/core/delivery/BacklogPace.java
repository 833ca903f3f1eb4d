package org.crosswalk.core.delivery;

/**
 * How many changes of a backlog may be unanswered. Live edits queue behind those, on a poor line or at a slow peer further on. So it begins
 * small on each connection, grows while answers come soon, and shrinks when they do not.
 */
final class BacklogPace {
    private static final int FIRST = 200;
    private static final int LEAST = 50;

    /** How long an answer should take. On a way that is longer than this, it may take so much more than the quickest. */
    private static final long ANSWER_MS = 750, QUEUEING_MS = 300;

    /** When a message was sent, with which pace, and how much had then been queued on its link in all. */
    record Departure(long atMs, long changes, long queued) {}

    private long changes = FIRST;
    private long quickestMs = Long.MAX_VALUE;
    private long queued;

    void restart() {
        changes = FIRST;
        quickestMs = Long.MAX_VALUE;
    }

    long changes(int most) {
        changes = Math.min(changes, most);
        return changes;
    }

    void noteQueued(int weight) {
        queued += weight;
        changes += 2L * weight;
    }

    Departure depart(long nowMs) {
        return new Departure(nowMs, changes, queued);
    }

    /** However late answers are, twice as much goes as is added meanwhile, so the backlog ends. */
    void answered(Departure departure, long nowMs) {
        long tookMs = nowMs - departure.atMs;
        quickestMs = Math.min(quickestMs, tookMs);
        long inTime = departure.changes * Math.max(ANSWER_MS, quickestMs + QUEUEING_MS) / Math.max(1, tookMs);
        changes = Math.max(Math.min(inTime, 2 * departure.changes), LEAST + 2 * (queued - departure.queued));
    }
}
