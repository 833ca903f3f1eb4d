package org.crosswalk.exchange;

import static java.util.Objects.requireNonNull;

import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Rule;

/**
 * Keeps from a neighbour what its mapping has selected from no state that whole transactions have left while it was in force: what is
 * born and ended in one transaction, and what had ended when the mapping was added. Should such an end be put off, the conclusion
 * is due again, like one that was dead at birth.
 *
 * <p>What may change a table all the same does go: an erasure, and a passing fact in a cell that {@linkplain Catalogue#keepsTraces keeps
 * traces}. So does what an unstable transaction has ended, or the target would have no excuse for a stuck part of that.
 */
record Withholding(Catalogue catalogue, MappingStarts starts, int mapping) {
    /** Whether nothing of a combination's conclusion may leave, not even its key. The work then relies on the reason, for that row. */
    boolean applies(Combination combination, Rule rule, Rule.Cell cell, boolean isErasure, RowId about, Work work) {
        if (isErasure || !combination.derives()) {
            return !isErasure && keepsEnds(combination);
        }
        End first = null;
        for (int i = 0; i < combination.count(); i++) {
            End killer = combination.premises()[i].killer;
            if (killer != null
                    && (isPast(killer.time, work) || passesUnnoticed(combination.born(), killer.time, rule, cell))
                    && (!work.isSupply() || work.mayLeaveOut(combination.needs(), killer))) {
                work.rely(killer.needs, about);
                return true;
            }
            first = End.earlier(first, killer);
        }
        if (first != null) {
            starts.reachBack(mapping, first);
        }
        return false;
    }

    private boolean isPast(Time died, Work work) {
        return work.marks.isStable(died.stamp()) && starts.isAfter(mapping, died);
    }

    private boolean passesUnnoticed(Time born, Time died, Rule rule, Rule.Cell cell) {
        return !born.stamp().isBefore(died.stamp())
                && !catalogue.keepsTraces(requireNonNull(rule.target()), cell.column());
    }

    /** A sweep further up takes back whole histories, also those that have never come this way. */
    private boolean keepsEnds(Combination combination) {
        boolean areWithdrawals = true;
        for (End end : combination.ends()) {
            areWithdrawals &= end.isWithdrawal;
            starts.reachBack(mapping, end);
        }
        return areWithdrawals && starts.isAfter(mapping, combination.diedBefore());
    }
}
