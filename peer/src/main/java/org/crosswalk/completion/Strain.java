package org.crosswalk.completion;

/** How slow this peer has been lately. On an overloaded machine its neighbours are slow too, and claims would only add to the load. */
final class Strain {
    private static final long REMEMBERED_MS = 15_000;
    private static final int TURNS_OF_PATIENCE = 20;
    private static final long MOST_EXTRA_MS = 60_000;

    /** Shorter turns are no sign of strain. */
    private static final long ORDINARY_MS = 100;

    private long sinceMs;
    private long longestMs;
    private long longestBeforeMs;

    void note(long turnMs, long nowMs) {
        extraMs(nowMs);
        longestMs = Math.max(longestMs, turnMs);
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
}
