package org.crosswalk.core.delivery;

/** How busy this peer itself is. One that has been busy or asleep must not blame its neighbours for the time that has passed. */
final class OwnLoad {
    private static final long OVERSLEPT_MS = 1_000;

    /** It is busy when its turns have lately taken this much more than half of the time. */
    private static final long BUSY_MS = 200;

    private static final long MOST_MS = 1_000;

    private long nowMs;
    private long excessMs;
    private long lastTurnMs;
    private long lateMs;
    private boolean isDeaf;
    private long busyAtMs = Long.MIN_VALUE;
    private long awakeSinceMs = Long.MIN_VALUE;

    void took(long ms) {
        excessMs += ms;
        lastTurnMs = ms;
    }

    /** A turn begins, which was planned for no later than {@code dueMs}. */
    void begin(long beginMs, long dueMs) {
        isDeaf = false;
        excessMs = Math.clamp(excessMs - (beginMs - nowMs) / 2, 0, MOST_MS);
        lateMs = Math.max(lastTurnMs, beginMs - Math.max(dueMs, nowMs));
        if (beginMs - OVERSLEPT_MS > Math.max(dueMs, nowMs)) {
            awakeSinceMs = beginMs;
        }
        if (isBusy() || awakeSinceMs == beginMs) {
            busyAtMs = beginMs;
        }
        nowMs = beginMs;
    }

    /** This turn reads no frame, since it goes on with the last one's work. To the neighbours that is one long turn. */
    void noteDeaf() {
        isDeaf = true;
        awakeSinceMs = busyAtMs = nowMs;
    }

    boolean isDeaf() {
        return isDeaf;
    }

    boolean isBusy() {
        return isDeaf || excessMs >= BUSY_MS;
    }

    /** By how much this turn may be later than it was wanted. */
    long lateMs() {
        return lateMs;
    }

    long busyAtMs() {
        return busyAtMs;
    }

    /** After a freeze of the machine, every link would otherwise look silent at once. */
    long awakeSinceMs() {
        return awakeSinceMs;
    }
}
