package org.crosswalk.exchange;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells early that the premises chosen so far can lead to nothing that is due, so that a firing does not multiply their histories. */
final class Prospects {
    /** For each read, the earliest time that anything fresh in it or a later one is about. */
    private final Time[] ahead;

    /** For each read, the latest {@link Premise#reprieve} in it or a later one. */
    private final Time[] reprieveAhead;

    private final boolean[] endsFreshly;

    // By how many premises are chosen.
    private final Time[] born;
    private final Time[] reprieves;
    private final @Nullable End[] oldKillers;
    private final @Nullable End[] killers;
    private final boolean[] isStirred;
    private final boolean[] isFresh;

    private Firing.Run run;
    private boolean hasRevision;
    private boolean hasSkippedRemains;
    private List<End> stillborn = List.of();

    @SuppressWarnings("NullAway") // Each cell begins by setting the run.
    Prospects(int mostReads) {
        ahead = new Time[mostReads + 1];
        reprieveAhead = new Time[mostReads + 1];
        endsFreshly = new boolean[mostReads];
        born = new Time[mostReads + 1];
        reprieves = new Time[mostReads + 1];
        oldKillers = new End[mostReads + 1];
        killers = new End[mostReads + 1];
        isStirred = new boolean[mostReads + 1];
        isFresh = new boolean[mostReads + 1];
        born[0] = Time.ALWAYS;
        reprieves[0] = Time.ALWAYS;
    }

    void begin(Program.Read[] reads, List<List<Premise>> lists, Firing.Run current, boolean isRevised) {
        run = current;
        hasRevision = isRevised;
        hasSkippedRemains = false;
        Time earliest = Time.NEVER;
        Time latest = Time.ALWAYS;
        ahead[reads.length] = earliest;
        reprieveAhead[reads.length] = latest;
        for (int read = reads.length - 1; read >= 0; read--) {
            List<Premise> candidates = lists.get(reads[read].list());
            endsFreshly[read] = false;
            for (int k = 0; k < candidates.size(); k++) {
                Premise premise = candidates.get(k);
                endsFreshly[read] |= premise.hasFreshEnd;
                earliest = premise.isFresh ? earliest.min(premise.born) : earliest;
                latest = premise.isRevised ? latest.max(premise.reprieve) : latest;
                for (int i = 0; premise.hasFreshEnd && i < premise.ends.size(); i++) {
                    End end = premise.ends.get(i);
                    earliest = end.addedAt > run.since() ? earliest.min(Time.of(end.from)) : earliest;
                }
            }
            ahead[read] = earliest;
            reprieveAhead[read] = latest;
        }
    }

    /** The ends for which the premise that was last refused would have been dead at birth, if that was the reason. */
    List<End> stillborn() {
        return stillborn;
    }

    /** Whether it has refused premises whose {@link Remains} are due. */
    boolean hasSkippedRemains() {
        return hasSkippedRemains;
    }

    /** Adds a premise for a read to the first so many. Returns false if nothing can come of them. */
    boolean take(Premise premise, int read, int count) {
        int taken = count + 1;
        // Whatever has a fresh end beside it may have to stand in for that.
        isStirred[taken] = isStirred[count] || premise.isFresh || endsFreshly[read];
        isFresh[taken] = isFresh[count] || premise.isFresh;
        born[taken] = born[count].max(premise.born);
        reprieves[taken] = premise.isRevised ? reprieves[count].max(premise.reprieve) : reprieves[count];
        End oldKiller = End.earlier(oldKillers[count], premise.oldKiller);
        End killer = End.earlier(killers[count], premise.killer);
        oldKillers[taken] = oldKiller;
        killers[taken] = killer;
        stillborn = List.of();
        if (!isStirred[taken] && ahead[read + 1].equals(Time.NEVER)) {
            return false;
        }
        if (!hasRevision && kills(oldKiller, taken)) {
            stillborn = List.of(requireNonNull(oldKiller));
        } else if (isFresh[taken] && kills(killer, taken)) {
            stillborn = List.of(requireNonNull(killer));
        } else if (kills(killer, taken) && kills(oldKiller, taken)) {
            hasSkippedRemains |= born[taken].isBefore(reprieves[taken].max(reprieveAhead[read + 1]));
            stillborn = List.of(requireNonNull(oldKiller), requireNonNull(killer));
        }
        return stillborn.isEmpty()
                && (oldKiller == null
                        || hasRevision
                        || isStirred[taken]
                        || ahead[read + 1].isBefore(oldKiller.time)
                        || !run.work().marks.areStable(oldKiller.needs));
    }

    /** What ends the first so many premises, if that cannot be revised. */
    @Nullable
    End cut(int count) {
        End killer = killers[count];
        return killer != null && killer.version == 0 ? killer : null;
    }

    private boolean kills(@Nullable End end, int count) {
        return end != null && !born[count].isBefore(end.time);
    }
}
