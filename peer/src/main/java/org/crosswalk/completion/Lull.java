package org.crosswalk.completion;

import org.crosswalk.exchange.Stamp;
import org.jspecify.annotations.Nullable;

/** Finds when an outage has stopped healing, as far as the transactions before some stamp go. */
final class Lull {
    private static final long LENGTH_MS = 5_000;

    private @Nullable Stamp horizon;
    private long sinceMs;

    boolean isAwaited() {
        return horizon != null;
    }

    void closed(Claim claim, long nowMs) {
        if (horizon != null && claim.carrier().isBefore(horizon)) {
            sinceMs = nowMs;
        }
    }

    /** The first call begins the wait. */
    boolean hasCome(Stamp before, boolean isInOutage, long nowMs) {
        sinceMs = horizon == null ? nowMs : sinceMs;
        horizon = isInOutage && nowMs - sinceMs < LENGTH_MS ? before : null;
        return horizon == null;
    }
}
