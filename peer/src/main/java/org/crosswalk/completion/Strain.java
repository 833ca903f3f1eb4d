package org.crosswalk.completion;

/**
 * How slow this peer itself has lately been. On a crowded machine all are, and to take the neighbours for unreachable would
 * only lift the origins' windows and add the work of an outage.
 */
final class Strain {
    /** A neighbour may need several turns to answer, and longer ones. */
    private static final int TURNS = 16;

    private static final long USUAL_TURN_MS = 400;
    /** A turn in which the process was frozen can take any time. */
    private static final long MOST_MS = 60_000;
    /** The allowance shrinks by a second in this many. */
    private static final int FADING = 4;

    private long allowanceMs;
    private long atMs;

    void noteTurn(long tookMs, long nowMs) {
        long neededMs = Math.min(TURNS * (tookMs - USUAL_TURN_MS), MOST_MS);
        if (neededMs > allowanceMs(nowMs)) {
            allowanceMs = neededMs;
            atMs = nowMs;
        }
    }

    /** How much longer than usual a connected neighbour may take. */
    long allowanceMs(long nowMs) {
        return Math.max(0, allowanceMs - (nowMs - atMs) / FADING);
    }
}
