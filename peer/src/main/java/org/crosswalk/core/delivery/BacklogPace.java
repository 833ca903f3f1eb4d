package org.crosswalk.core.delivery;

/**
 * How many changes of a backlog may be unanswered. Live edits queue behind those, on a poor line or at a slow peer further on. So it begins
 * small on each connection, grows while answers come soon, and shrinks when they do not.
 *
 * <p>They leave evenly over the time that an answer takes. Sent together they would travel together, and of all the peers on their way only
 * one would be at work.
 */
final class BacklogPace {
    private static final int FIRST = 200;
    private static final int LEAST = 50;

    /** How long an answer should take. On a way that is longer than this, it may take so much more than the quickest. */
    private static final long ANSWER_MS = 750, QUEUEING_MS = 300;

    /** So much time's worth leaves in one frame. */
    private static final long FRAME_MS = 30;

    /** When a message was sent, how many changes were unanswered with it, and how much had then been queued on its link in all. */
    record Departure(long atMs, long changes, long queued) {}

    private long changes = FIRST;
    private long quickestMs = Long.MAX_VALUE;
    private long queued;
    private long lastAnswerMs;
    private double nextMs;

    void restart() {
        changes = FIRST;
        quickestMs = Long.MAX_VALUE;
        lastAnswerMs = 0;
    }

    long changes(int most) {
        changes = Math.min(changes, most);
        return changes;
    }

    void noteQueued(int weight) {
        queued += weight;
        changes += 2L * weight;
    }

    /** When the next message may go. */
    long nextMs() {
        return (long) nextMs / FRAME_MS * FRAME_MS;
    }

    /**
     * They go a little faster than they are answered, so that it is still their number that holds them back.
     *
     * @param lateMs for how long this peer could take no turn. What was to leave meanwhile leaves now
     */
    Departure depart(int weight, int unanswered, long nowMs, long lateMs) {
        double share = Math.min(1, (double) weight / Math.max(1, changes));
        nextMs = Math.max(nextMs, (double) (nowMs - Math.max(FRAME_MS, lateMs)))
                + 0.75 * share * Math.min(lastAnswerMs, ANSWER_MS);
        return new Departure(nowMs, unanswered, queued);
    }

    /** However late answers are, twice as much goes as is added meanwhile, so the backlog ends. */
    void answered(Departure departure, long nowMs) {
        long tookMs = nowMs - departure.atMs;
        lastAnswerMs = tookMs;
        quickestMs = Math.min(quickestMs, tookMs);
        long inTime = departure.changes * Math.max(ANSWER_MS, quickestMs + QUEUEING_MS) / Math.max(1, tookMs);
        boolean isSoon = inTime >= departure.changes;
        long wanted = isSoon ? Math.max(changes, Math.min(inTime, 2 * departure.changes)) : inTime;
        changes = Math.max(wanted, LEAST + 2 * (queued - departure.queued));
    }
}
