package org.crosswalk.exchange;

import static java.util.Objects.requireNonNull;

import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Rule;

/**
 * Keeps from a neighbour what its mapping has selected from no state that whole transactions have left while it was in force: what is
 * born and ended in one transaction, what had ended when the mapping was added, and what had ended {@linkplain SentEntries unsent} when
 * it was changed. Should such an end be put off, the conclusion is due again, like one that was dead at birth.
 *
 * <p>What may change a table all the same does go: an erasure, and a passing fact in a cell that {@linkplain Catalogue#keepsTraces keeps
 * traces}. So does a past that an unstable transaction or repair has brought or ended, or the target would have no excuse for a stuck
 * part of that.
 */
record Withholding(Catalogue catalogue, MappingStarts starts, int mapping) {
    /** Whether nothing of a combination's conclusion may leave, not even its key. The work then relies on the reason, for that row. */
    boolean applies(Combination combination, Rule rule, Rule.Cell cell, boolean isErasure, RowId about, Work work) {
        if (!isErasure
                && work.carrier.isRepair()
                && !work.isSupply()
                && combination.isHistory(end -> isPast(combination, rule, cell, end, work))) {
            return true;
        }
        if (isErasure || !combination.derives()) {
            combination.ends().forEach(end -> noteSent(combination, rule, cell, end));
            return false;
        }
        End first = null;
        for (int i = 0; i < combination.count(); i++) {
            End killer = combination.premises()[i].killer;
            if (killer != null
                    && ((isPast(combination, rule, cell, killer, work) && combination.hasSettled(killer))
                            || passesUnnoticed(combination.born(), killer.time, rule, cell))
                    && (!work.isSupply() || work.mayLeaveOut(combination.needs(), killer))) {
                work.rely(killer.needs, about);
                return true;
            }
            first = End.earlier(first, killer);
        }
        if (first != null) {
            noteSent(combination, rule, cell, first);
        }
        return false;
    }

    /** A queued transaction that is made anew must keep its ends, although the list may not have come. */
    private boolean isPast(Combination combination, Rule rule, Rule.Cell cell, End killer, Work work) {
        return starts.isAfter(mapping, killer.time)
                || (!isTranslation(work) && sent(rule).lacks(combination, rule, cell, killer));
    }

    /** Only the {@link Translator} and a supply work under a carrier that has always been stable, and send something. */
    private static boolean isTranslation(Work work) {
        return !work.isExhaustive && work.carrier.equals(Stamp.sealedRepair(work.carrier.origin()));
    }

    private void noteSent(Combination combination, Rule rule, Rule.Cell cell, End end) {
        starts.reachBack(mapping, end);
        sent(rule).note(combination, rule, cell, end);
    }

    private SentEntries sent(Rule rule) {
        return new SentEntries(
                starts.batch(), Ids.of(requireNonNull(rule.target()).peer()));
    }

    private boolean passesUnnoticed(Time born, Time died, Rule rule, Rule.Cell cell) {
        return !born.stamp().isBefore(died.stamp())
                && !catalogue.keepsTraces(requireNonNull(rule.target()), cell.column());
    }
}
