package org.crosswalk.core.delivery;

import org.crosswalk.core.storage.Limits;

/**
 * Decides whether waves wait for a neighbour. While they do, its pace holds back their origins' commits. While it is <i>behind</i>, all that
 * is queued for it is stuck at once, and the others go on without it. This decides who waits, and never what a read shows.
 *
 * <pre>
 * AWAITED to SILENT   it has neither taken anything nor been busy for 4 s;
 *                     or it has had no connection for 1 s, and either end was busy before
 * AWAITED to BEHIND   it has had no connection for 1 s; or it recovers; or this peer starts with a backlog for it;
 *                     or a message has waited for 4 s with both ends idle, so the line is too slow
 * SILENT to AWAITED   the same process is heard again within 6 s, or before much has been queued for it
 * SILENT to BEHIND    it is heard otherwise
 * BEHIND to AWAITED   it has been sent its whole backlog, and has taken all but the last 2 s of that, or either end is busy
 * any to AWAITED      this peer ends its work offline, and has nothing queued for it
 * </pre>
 *
 * <p>A busy neighbour is never absent. Going on without one costs notices, and sets the origins free to commit more, so under overload it
 * would feed on itself. {@link SlowNeighbours} says when single messages to one are stuck all the same.
 */
final class Presence {
    private static final long DOWN_MS = 1_000;
    private static final long PATIENCE_MS = 4_000;
    private static final long FORGIVEN_MS = 6_000;

    /** As many changes as one origin may have under way. */
    private static final long FORGIVEN_WEIGHT = 2L * Limits.USUAL.unsealedRows();

    private enum State {
        AWAITED,
        SILENT,
        BEHIND
    }

    private final OwnLoad own;
    private State state = State.AWAITED;
    private boolean isConnected;

    /** When it last showed that it works, was lost, or began to be waited for. */
    private long progressMs;

    private long timedOutMs;
    private long weightSinceTimeOut;
    private long busyAtMs = Long.MIN_VALUE;

    Presence(OwnLoad own) {
        this.own = own;
    }

    boolean isBehind() {
        return state != State.AWAITED;
    }

    boolean isSilent() {
        return state == State.SILENT;
    }

    boolean wasHeardLately(long nowMs) {
        return nowMs < progressMs + PATIENCE_MS;
    }

    boolean wasEitherBusyLately(long nowMs) {
        return busyAtMs() > nowMs - PATIENCE_MS;
    }

    long heardBusyAtMs() {
        return busyAtMs;
    }

    /** When either end was last busy. */
    private long busyAtMs() {
        return Math.max(busyAtMs, own.busyAtMs());
    }

    void greeted(long nowMs, boolean hasRestarted) {
        isConnected = true;
        if (hasRestarted && state == State.SILENT) {
            state = State.BEHIND;
        }
        progressed(nowMs);
    }

    /** A neighbour that keeps calling and never says hello gains no time by that. */
    void disconnected(long nowMs) {
        if (isConnected) {
            progressMs = nowMs;
        }
        isConnected = false;
    }

    /** Something is sent while nothing was awaited. */
    void awaitFrom(long nowMs) {
        if (state == State.AWAITED) {
            progressMs = nowMs;
        }
    }

    void progressed(long nowMs) {
        if (state == State.SILENT) {
            // Under load a paced backlog takes longer than its outage did, and all that is added meanwhile is stuck
            // too.
            boolean isShort = nowMs < timedOutMs + FORGIVEN_MS || weightSinceTimeOut <= FORGIVEN_WEIGHT;
            state = isShort ? State.AWAITED : State.BEHIND;
            busyAtMs = state == State.AWAITED ? nowMs : busyAtMs;
        }
        progressMs = nowMs;
    }

    void heardBusy(long nowMs) {
        busyAtMs = nowMs;
        progressed(nowMs);
    }

    /**
     * When it falls behind, if nothing is heard.
     *
     * @param oldestMs when the first message was queued that it has not taken and a wave waits for, or {@code Long.MAX_VALUE}
     */
    long deadlineMs(boolean owesAnswers, long oldestMs) {
        if (!isConnected) {
            return progressMs + DOWN_MS;
        }
        long silentMs = owesAnswers ? Math.max(progressMs, own.awakeSinceMs()) + PATIENCE_MS : Long.MAX_VALUE;
        return oldestMs == Long.MAX_VALUE ? silentMs : Math.min(silentMs, Math.max(oldestMs, busyAtMs()) + PATIENCE_MS);
    }

    void timedOut(long nowMs) {
        boolean mayBeStrained = isConnected ? !wasHeardLately(nowMs) : busyAtMs() + PATIENCE_MS > progressMs;
        state = mayBeStrained ? State.SILENT : State.BEHIND;
        timedOutMs = nowMs;
        weightSinceTimeOut = 0;
    }

    void noteQueued(int weight) {
        weightSinceTimeOut += weight;
    }

    /** It has the usual time to connect, as after a start. */
    void awaitAnew(long nowMs) {
        state = State.AWAITED;
        progressMs = nowMs;
    }

    void fallBehind() {
        state = State.BEHIND;
    }

    /** All that is queued has been sent. It counts only in a turn that has heard from the neighbour, and not while the line is too slow. */
    void caughtUp(long nowMs, long untakenSinceMs) {
        if (nowMs == progressMs && Math.max(untakenSinceMs, busyAtMs()) > nowMs - PATIENCE_MS / 2) {
            state = State.AWAITED;
        }
    }
}
