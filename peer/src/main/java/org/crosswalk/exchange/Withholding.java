package org.crosswalk.exchange;

import static java.util.Objects.requireNonNull;

import java.util.function.Predicate;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Rule;

/**
 * Keeps from a neighbour what its mapping has selected from no state that whole transactions have left while it was in force: what is
 * born and ended in one transaction, and what had ended when the mapping was added. Should such an end be put off, the conclusion
 * is due again, like one that was dead at birth.
 *
 * <p>What may change a table all the same does go: an erasure, and a passing fact in a cell that {@linkplain Catalogue#keepsTraces keeps
 * traces}. So does a past that an unstable transaction or repair has brought or ended, or the target would have no excuse for a stuck
 * part of that. So do the former values of a selected row in a NOT NULL column: the target may hold what replaced them, and would then
 * have to hold the row's insert too, with all else of that transaction.
 */
record Withholding(Catalogue catalogue, MappingStarts starts, Predicate<Stamp> isHeld, int mapping) {
    /** Whether nothing of a combination's conclusion may leave, not even its key. The work then relies on the reason, for that row. */
    boolean applies(
            Combination combination,
            Program.Read[] reads,
            Rule rule,
            Rule.Cell cell,
            boolean isErasure,
            RowId about,
            Work work) {
        if (isErasure || !combination.derives()) {
            combination.ends().forEach(end -> starts.reachBack(mapping, end));
            return false;
        }
        End first = null;
        for (int i = 0; i < combination.count(); i++) {
            End killer = combination.premises()[i].killer;
            if (killer == null) {
                continue;
            }
            boolean isNeeded =
                    !reads[i].isStructural() && requireNonNull(rule.target()).needsValue(cell.column());
            if (((!isNeeded && isPast(combination, killer))
                            || passesUnnoticed(combination.born(), killer.time, rule, cell))
                    && (!work.isSupply() || work.mayLeaveOut(combination.needs(), killer))) {
                work.rely(killer.needs, about);
                return true;
            }
            first = isNeeded ? first : End.earlier(first, killer);
        }
        if (first != null) {
            starts.reachBack(mapping, first);
        }
        return false;
    }

    /** An end that is held here has left its row standing, and later rows may refer to that. */
    private boolean isPast(Combination combination, End end) {
        return starts.isAfter(mapping, end.time) && combination.hasSettled(end) && !isHeld.test(end.time.stamp());
    }

    private boolean passesUnnoticed(Time born, Time died, Rule rule, Rule.Cell cell) {
        return !born.stamp().isBefore(died.stamp())
                && !catalogue.keepsTraces(requireNonNull(rule.target()), cell.column());
    }
}
