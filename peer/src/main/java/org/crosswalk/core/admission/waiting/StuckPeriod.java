package org.crosswalk.core.admission.waiting;

import org.crosswalk.model.value.Tau;

/** The time since a wave was first stuck. Any later transaction may wait behind that at some reader, although nothing of its own is stuck. */
final class StuckPeriod {
    /** Other peers hear a little later that nothing is stuck any more. */
    private static final long AFTERMATH_MS = 10_000;

    private Tau firstStuck = Tau.NEVER;
    private long endsAtMs = Long.MAX_VALUE;

    void noteStuck(Tau wave) {
        firstStuck = Tau.min(firstStuck, wave);
        endsAtMs = Long.MAX_VALUE;
    }

    void beginTurn(long nowMs, boolean isAnythingWaiting) {
        endsAtMs = isAnythingWaiting ? Long.MAX_VALUE : Math.min(endsAtMs, nowMs + AFTERMATH_MS);
        if (nowMs >= endsAtMs) {
            firstStuck = Tau.NEVER;
        }
    }

    boolean includes(Tau txn) {
        return txn.isAfter(firstStuck);
    }
}
