package org.crosswalk.engine;

import java.util.LinkedHashMap;
import java.util.SplittableRandom;

/**
 * Slows down a wave for which this peer keeps taking back what it has sent. On a cycle an event and its retraction chase each other.
 * Peers that wait for different times let the two meet, and vanish.
 */
final class Damper {
    private static final int FREE_RETRACTIONS = Integer.getInteger("crosswalk.freeRetractions", 2);
    private static final long FIRST_WAIT_MS = 20;
    private static final long LONGEST_WAIT_MS = 400;
    private static final int WAVES = 1024;

    private static final class Heat {
        int retractions;
        int chained;
        long untilMs;
    }

    private final LinkedHashMap<Long, Heat> heats = new LinkedHashMap<>();
    private final int self;

    Damper(int self) {
        this.self = self;
    }

    /** How often a chain of this wave's rewrites has made this peer rewrite. A long path counts once, and a cycle each time round. */
    int chained(long wave) {
        return !heats.isEmpty() && heats.get(wave) instanceof Heat heat ? heat.chained : 0;
    }

    void noteRetraction(long wave, boolean isChained) {
        Heat heat = heats.computeIfAbsent(wave, _ -> new Heat());
        heat.retractions++;
        heat.chained += isChained ? 1 : 0;
        if (heats.size() > WAVES) {
            heats.pollFirstEntry();
        }
    }

    /** When speakers may next be run for this wave. */
    long releaseMs(long wave, long nowMs) {
        Heat heat = heats.isEmpty() ? null : heats.get(wave);
        if (heat == null || heat.retractions < FREE_RETRACTIONS) {
            return nowMs;
        } else if (heat.untilMs <= nowMs) {
            long longest = Math.min(LONGEST_WAIT_MS, FIRST_WAIT_MS * heat.retractions);
            heat.untilMs = nowMs + 1 + new SplittableRandom(wave + self * 31L + heat.retractions).nextLong(longest);
        }
        return heat.untilMs;
    }
}
