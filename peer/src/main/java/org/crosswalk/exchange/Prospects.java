package org.crosswalk.exchange;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells early that the premises chosen so far can lead to nothing that is due, so that a firing does not multiply their histories. */
final class Prospects {
    /** For each read, the earliest time that anything fresh in it or a later one is about. */
    private final Time[] ahead;

    private final boolean[] endsFreshly;

    // By how many premises are chosen.
    private final Time[] born;
    private final @Nullable End[] killers;
    private final boolean[] isStirred;

    private Firing.Run run;
    private boolean hasRevision;
    private @Nullable End stillborn;

    @SuppressWarnings("NullAway") // Each cell begins by setting the run.
    Prospects(int mostReads) {
        ahead = new Time[mostReads + 1];
        endsFreshly = new boolean[mostReads];
        born = new Time[mostReads + 1];
        killers = new End[mostReads + 1];
        isStirred = new boolean[mostReads + 1];
        born[0] = Time.ALWAYS;
    }

    void begin(Program.Read[] reads, List<List<Premise>> lists, Firing.Run current, boolean isRevised) {
        run = current;
        hasRevision = isRevised;
        Time earliest = Time.NEVER;
        ahead[reads.length] = earliest;
        for (int read = reads.length - 1; read >= 0; read--) {
            List<Premise> candidates = lists.get(reads[read].list());
            endsFreshly[read] = false;
            for (int k = 0; k < candidates.size(); k++) {
                Premise premise = candidates.get(k);
                endsFreshly[read] |= premise.hasFreshEnd;
                earliest = premise.isFresh ? earliest.min(premise.born) : earliest;
                for (int i = 0; premise.hasFreshEnd && i < premise.ends.size(); i++) {
                    End end = premise.ends.get(i);
                    earliest = end.addedAt > run.since() ? earliest.min(Time.of(end.from)) : earliest;
                }
            }
            ahead[read] = earliest;
        }
    }

    /** The end for which the premise that was last refused would have been dead at birth, if that was the reason. */
    @Nullable
    End stillborn() {
        return stillborn;
    }

    /** Adds a premise for a read to the first so many. Returns false if nothing can come of them. */
    boolean take(Premise premise, int read, int count) {
        // Whatever has a fresh end beside it may have to stand in for that.
        boolean isDue = isStirred[count] || premise.isFresh || endsFreshly[read];
        End own = premise.oldKiller;
        End killer = killers[count];
        killer = own != null && (killer == null || own.time.isBefore(killer.time)) ? own : killer;
        stillborn = null;
        isStirred[count + 1] = isDue;
        born[count + 1] = born[count].max(premise.born);
        killers[count + 1] = killer;
        if (!isDue && ahead[read + 1].equals(Time.NEVER)) {
            return false;
        }
        if (killer == null || hasRevision) {
            return true;
        }
        if (!born[count + 1].isBefore(killer.time)) {
            stillborn = killer;
            return false;
        }
        return isDue
                || ahead[read + 1].isBefore(killer.time)
                || !run.work().marks.areStable(killer.needs);
    }
}
