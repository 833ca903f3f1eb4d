package org.crosswalk.core.engine;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.IntPredicate;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.replay.Change;
import org.crosswalk.model.value.Tau;

/**
 * Decides which waves go on in the order of tau, behind the {@link Horizon}. That takes a round trip for each tau, so ordinary work must
 * never be paced: only a wave that keeps coming back, and new keys that overtake each other on a cycle. It says when work is done and never what comes of it, so nothing here is stored.
 */
final class Pacing {
    private static final int FREE_REWRITES = 2;
    /** A repair has all of history, so pacing it is very slow. */
    private static final int FREE_REWRITES_OF_A_REPAIR = 5;
    /** Grading week on 300 peers reaches five. */
    private static final int LAPS_TO_PACE = 8;

    private static final int LAPS_TO_JOIN = 5;
    /** A wave with a few changes in each lap would take hundreds of round trips to spend the allowance, while its origin seals nothing. */
    private static final int MOST_LAPS = 24;

    private static final int WAVES = 1024;

    private static final int MOST_ALLOWANCE = 5_000;

    /** How often a chain of a wave's rewrites has made this peer rewrite. A long path counts once, and a cycle each time round. */
    private final LinkedHashMap<Tau, Integer> laps = new LinkedHashMap<>();

    /**
     * How many more changes may be sent for waves that keep coming back, before those are paced. Ordinary work earns as many as it sends, so
     * they at most double the traffic. After a burst, late sheets go round cycles ten times with a few changes each, and end by themselves.
     */
    private int allowance;

    /** The latest waves whose own transactions have moved a row on a cycle, and those that have overtaken or been overtaken in that. */
    private final SequencedSet<Tau> moves = new LinkedHashSet<>();

    private final SequencedSet<Tau> overtakings = new LinkedHashSet<>();

    /**
     * Returns whether a wave that moves rows on a cycle takes back a move of a later transaction. That one has met rows which were between two keys, and
     * what it made of them would run round the cycle ahead of its retraction. So both are paced at once, without waiting for their laps.
     */
    boolean noteMoves(Cause cause, List<Change> changes, IntPredicate isOnACycle) {
        Tau wave = cause.wave();
        boolean isOvertaken = false;
        for (Change change : cause.isRepair() || wave.isEdition() ? List.<Change>of() : changes) {
            if (!change.body.is(Claim.MOVED) || change.tau.isEdition() || !isOnACycle.test(change.head)) {
                continue;
            }
            if (change.tau.isOfSameTxn(wave)) {
                remember(moves, wave);
            } else if (change.count < 0
                    && change.kind != Change.COUNT
                    && change.tau.isAfter(wave)
                    && moves.contains(wave)) {
                remember(overtakings, wave);
                remember(overtakings, change.tau.txn());
                isOvertaken = true;
            }
        }
        return isOvertaken;
    }

    private static void remember(SequencedSet<Tau> waves, Tau wave) {
        if (waves.add(wave) && waves.size() > WAVES) {
            waves.removeFirst();
        }
    }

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
                : overtakings.contains(cause.wave())
                        || (cause.rewrites() >= FREE_REWRITES
                                && lapsOf(cause) >= (allowance == 0 ? LAPS_TO_PACE : MOST_LAPS));
    }

    /** Whether it is to keep behind a horizon that other waves have raised. */
    boolean mayJoin(Cause cause) {
        return !cause.isRepair() && lapsOf(cause) >= LAPS_TO_JOIN && allowance == 0;
    }

    private int lapsOf(Cause cause) {
        return laps.getOrDefault(cause.wave(), 0);
    }
}
