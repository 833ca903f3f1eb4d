package org.crosswalk.core.delivery;

/**
 * How long news of a wave that stays stuck is gathered. Every follower stores and judges a wave again when its page says something new of
 * it. So that waits the longer the more is stuck, and while peers are busy it waits until most waves have been closed anyway. Whoever waits
 * for such news gets it sooner, from {@link LateAnswers}.
 */
final class Crowding {
    /** All notices that this peer has are to be said again no faster than this. */
    private static final int CALM_BYTES_PER_MS = 250, BUSY_BYTES_PER_MS = 10;

    private static final long CALM_MOST_MS = 1_000, BUSY_MOST_MS = 60_000, LATE_MOST_MS = 10_000;

    private final Followers followers;
    private boolean isBusy;
    private long busySinceMs;
    private long busyUntilMs = Long.MIN_VALUE;

    Crowding(Followers followers) {
        this.followers = followers;
    }

    /**
     * Takes whether this peer or a neighbour has lately had more work than it could do at once. After a long spell of that, peers further
     * away most likely still have.
     */
    void noteBusy(boolean busy, long nowMs) {
        if (busy) {
            busySinceMs = isBusy ? busySinceMs : nowMs;
            busyUntilMs = nowMs + Math.min((nowMs - busySinceMs) / 2, BUSY_MOST_MS);
        }
        isBusy = nowMs <= busyUntilMs;
    }

    boolean isBusy() {
        return isBusy;
    }

    /** At the page's writer. In a small outage nothing is gathered. */
    long patienceMs() {
        long bytes = followers.noticeBytes() - Followers.FEW_BYTES;
        return isBusy
                ? Math.clamp(bytes / BUSY_BYTES_PER_MS, 0, BUSY_MOST_MS)
                : Math.clamp(bytes / CALM_BYTES_PER_MS, 0, CALM_MOST_MS);
    }

    /** For a late answer, at each link that has not carried its wave. */
    long latePatienceMs() {
        return isBusy ? Math.min(patienceMs(), LATE_MOST_MS) : 0;
    }

    /** For news that may be all that a transaction still waits for. */
    long shortPatienceMs() {
        return Math.min(patienceMs(), CALM_MOST_MS);
    }
}
