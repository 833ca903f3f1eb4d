package org.crosswalk.completion;

/** How slow this peer has been lately. On an overloaded machine its neighbours are slow too, and claims would only add to the load. */
final class Strain {
    private static final long REMEMBERED_MS = 15_000;
    private static final int TURNS_OF_PATIENCE = 20;
    private static final long MOST_EXTRA_MS = 60_000;

    /** Shorter turns are no sign of strain. */
    private static final long ORDINARY_MS = 100;

    /** How far back it counts the time in its turns, and the share of that which swamps it. */
    private static final double BUSY_MEMORY_MS = 10_000;

    private static final double MOST_BUSY = 0.5;

    private double busyMs;
    private long busyAtMs;
    private long sinceMs;
    private long longestMs;
    private long longestBeforeMs;

    void note(long turnMs, long nowMs) {
        extraMs(nowMs);
        longestMs = Math.max(longestMs, turnMs);
        busyMs = busyMs(nowMs) + turnMs;
        busyAtMs = nowMs;
    }

    /** Whether it is at the end of its capacity. One long turn does not make it so for long. */
    boolean isSwamped(long nowMs) {
        return busyMs(nowMs) > MOST_BUSY * BUSY_MEMORY_MS;
    }

    /** How much longer than usual a connected neighbour is waited for. */
    long extraMs(long nowMs) {
        if (nowMs - sinceMs >= REMEMBERED_MS) {
            longestBeforeMs = nowMs - sinceMs >= 2 * REMEMBERED_MS ? 0 : longestMs;
            longestMs = 0;
            sinceMs = nowMs;
        }
        return Math.clamp(TURNS_OF_PATIENCE * (Math.max(longestMs, longestBeforeMs) - ORDINARY_MS), 0, MOST_EXTRA_MS);
    }

    private double busyMs(long nowMs) {
        return busyMs * Math.exp((busyAtMs - nowMs) / BUSY_MEMORY_MS);
    }
}
