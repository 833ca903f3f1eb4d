package org.crosswalk.host.process;

import java.time.Duration;
import java.util.function.Supplier;

/** How long to wait for a peer that has been started. An upgrade goes through all its rows first, so one that computes gets longer. */
final class Patience {
    private static final Duration USUAL = Duration.ofMinutes(2);
    private static final Duration LONGEST = Duration.ofHours(2);
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(20);

    /** Between two looks. A peer of a full crowd gets several times as much. */
    private static final Duration LEAST_WORK = Duration.ofMillis(300);

    private final Supplier<Duration> computed;
    private Duration nextLook = USUAL.minus(BETWEEN_LOOKS);
    private Duration computedAtLastLook = Duration.ZERO;

    /** @param computed the processor time that the peer has used so far */
    Patience(Supplier<Duration> computed) {
        this.computed = computed;
    }

    boolean endsAfter(Duration waited) {
        if (waited.compareTo(nextLook) < 0) {
            return false;
        }
        Duration now = computed.get();
        boolean isAtWork = now.minus(computedAtLastLook).compareTo(LEAST_WORK) >= 0;
        computedAtLastLook = now;
        nextLook = waited.plus(BETWEEN_LOOKS);
        return waited.compareTo(isAtWork ? LONGEST : USUAL) >= 0;
    }
}
