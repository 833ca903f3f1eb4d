package org.crosswalk.core.engine;

import java.util.LinkedHashMap;
import org.crosswalk.model.value.Tau;

/**
 * Decides which waves go on in the order of tau, behind the {@link Horizon}. That takes a round trip for each tau, so ordinary work must
 * never be paced: only a wave that keeps coming back. It says when work is done and never what comes of it, so nothing here is stored.
 */
final class Pacing {
    private static final int FREE_REWRITES = 2;
    /** A repair has all of history, so pacing it is very slow. */
    private static final int FREE_REWRITES_OF_A_REPAIR = 5;
    /** Grading week on 300 peers reaches five. */
    private static final int LAPS_TO_PACE = 8;

    private static final int LAPS_TO_JOIN = 5;
    private static final int WAVES = 1024;

    private static final int MOST_ALLOWANCE = 5_000;

    /** How often a chain of a wave's rewrites has made this peer rewrite. A long path counts once, and a cycle each time round. */
    private final LinkedHashMap<Tau, Integer> laps = new LinkedHashMap<>();

    /**
     * How many more changes may be sent for waves that keep coming back, before those are paced. Ordinary work earns as many as it sends, so
     * they at most double the traffic. After a burst, late sheets go round cycles ten times with a few changes each, and end by themselves.
     */
    private int allowance;

    void noteSent(Cause cause, int changes) {
        if (cause.rewrites() == 0 && !cause.isRepair()) {
            allowance = Math.min(allowance + changes, MOST_ALLOWANCE);
        } else if (lapsOf(cause) >= LAPS_TO_JOIN) {
            allowance = Math.max(allowance - changes, 0);
        }
    }

    /** This peer has changed what it had said before, in the first slice of some work. Later slices would make a fan-out look like a cycle. */
    void noteRewrite(Cause cause) {
        if (cause.rewrites() >= FREE_REWRITES) {
            laps.merge(cause.wave(), 1, Integer::sum);
            if (laps.size() > WAVES) {
                laps.pollFirstEntry();
            }
        }
    }

    /** Whether this work is to be paced, whatever other waves do. */
    boolean runsAway(Cause cause) {
        return cause.isRepair()
                ? cause.rewrites() >= FREE_REWRITES_OF_A_REPAIR
                : cause.rewrites() >= FREE_REWRITES && lapsOf(cause) >= LAPS_TO_PACE && allowance == 0;
    }

    /** Whether it is to keep behind a horizon that other waves have raised. */
    boolean mayJoin(Cause cause) {
        return !cause.isRepair() && lapsOf(cause) >= LAPS_TO_JOIN && allowance == 0;
    }

    private int lapsOf(Cause cause) {
        return laps.getOrDefault(cause.wave(), 0);
    }
}
