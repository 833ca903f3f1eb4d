package org.crosswalk.exchange;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds what is due of a step: its derivations, and the ends of those that were sent before. It goes through the combinations of
 * {@link Lead}s, and never multiplies out the premises within them.
 *
 * <p>Nobody records what was sent. It follows from what is fresh, and from one invariant: at any time and for any reader, if each
 * of a combination's leads has a living member and no living better, then the conclusion from the first such members has been sent.
 */
final class Choice {
    interface Step {
        /** Takes a premise for a read, if it fits those before. It stands for all in its lead. */
        default boolean take(int read, Premise premise) {
            return true;
        }

        /** Gives up the premise that was taken for a read. */
        default void drop(int read) {}

        /** Whether anything may come of all that is taken. It is asked only to spare work. */
        default boolean holds() {
            return true;
        }

        void draw(Combination combination);
    }

    private final Rows rows;
    private final Lead[] leads;
    private final Premise[] chosen;
    private final Prospects prospects;

    private Candidates[] reads = {};
    private int count;
    private boolean isForEnds;
    private Step step;
    private Firing.Run run;
    private RowId about;

    @SuppressWarnings("NullAway") // Each call begins by setting the step, the run and the row.
    Choice(int mostReads, Rows rows) {
        this.rows = rows;
        leads = new Lead[mostReads];
        chosen = new Premise[mostReads];
        prospects = new Prospects(mostReads);
    }

    /** Takes the first so many reads. {@code row} is the one for which this relies on what it leaves out. */
    void make(Candidates[] all, int length, Step next, RowId row, Firing.Run current) {
        reads = all;
        count = length;
        step = next;
        about = row;
        run = current;
        boolean isFresh = false;
        boolean hasFreshEnd = false;
        for (int i = 0; i < count; i++) {
            List<Premise> premises = reads[i].premises;
            if (premises.isEmpty()) {
                return;
            }
            for (int k = 0; k < premises.size(); k++) {
                isFresh |= premises.get(k).isFresh;
                hasFreshEnd |= premises.get(k).hasFreshEnd && !premises.get(k).isFresh;
            }
        }
        if (hasFreshEnd) {
            search(true);
        }
        if (isFresh || hasFreshEnd) {
            search(false);
        }
    }

    private void search(boolean forEnds) {
        isForEnds = forEnds;
        prospects.begin(count, about, run.work(), forEnds);
        for (int read = count - 1; read >= 0; read--) {
            prospects.expect(read, leadsOf(read));
        }
        choose(0, false);
    }

    private List<Lead> leadsOf(int read) {
        return isForEnds ? reads[read].forEnds() : reads[read].forDerivations();
    }

    private void choose(int read, boolean hasChoice) {
        if (read == count) {
            if (isForEnds) {
                sendEnds();
            } else if (!hasChoice) {
                derive(chosen);
            } else if (step.holds()) {
                deriveChosen();
            }
            return;
        }
        List<Lead> all = leadsOf(read);
        for (int k = 0; k < all.size(); k++) {
            Lead lead = all.get(k);
            leads[read] = lead;
            chosen[read] = lead.first();
            if (step.take(read, chosen[read])) {
                if (isWanted(read) && prospects.take(read, lead)) {
                    choose(read + 1, hasChoice || !lead.leavesNoChoice());
                }
                step.drop(read);
            }
        }
    }

    private void deriveChosen() {
        Coverage coverage = new Coverage(leads, count, about, run);
        Work work = run.work();
        if (work.supports.isEmpty()) {
            coverage.choose(this::derive);
            return;
        }
        Set<List<Premise>> made = new HashSet<>();
        coverage.choose(premises -> {
            made.add(List.of(premises));
            derive(premises);
        });
        run.combination().isTentative = true;
        for (List<Premise> premises : coverage.among(work.supports)) {
            if (!made.contains(premises)) {
                derive(premises.toArray(Premise[]::new));
            }
        }
        run.combination().isTentative = false;
    }

    private void derive(Premise[] premises) {
        for (int i = 0; i < count; i++) {
            clear(premises[i], Derivation.SPARE);
        }
        Combination combination = run.combination().ofDerivation(premises, count);
        if (!run.work().isSupply() || combination.isAliveForSome()) {
            step.draw(combination);
        }
    }

    private void sendEnds() {
        List<End> ends = Endings.due(leads, count, about, run);
        if (!ends.isEmpty()) {
            step.draw(run.combination().ofEnds(chosen, leads, count, ends));
        }
    }

    /** Whether some reader may have the leads before it without one of its betters. If so, its copies are idle no more. */
    private boolean isWanted(int read) {
        Lead lead = leads[read];
        for (int i = 0; i < read && !lead.betters.isEmpty(); i++) {
            if (allBringABetter(leads[i].members, read)) {
                return false;
            }
        }
        for (int i = 0; i < lead.members.size(); i++) {
            clear(lead.members.get(i), Derivation.IDLE);
        }
        return true;
    }

    private boolean allBringABetter(List<Premise> children, int read) {
        List<Premise> betters = leads[read].betters;
        for (int i = 0; i < children.size(); i++) {
            int k = 0;
            while (k < betters.size() && !comesWith(betters.get(k), children.get(i), read)) {
                k++;
            }
            if (k == betters.size()) {
                return false;
            }
        }
        return true;
    }

    /** Whether the child has brought it, and it adds no later birth, need or end to those of the child and of the leads before this read. */
    private boolean comesWith(Premise better, Premise child, int read) {
        if (better.derivation.parent == null || !better.keeper.equals(child.row)) {
            return false;
        }
        Marks marks = run.work().marks;
        Time born = child.born;
        Stamp[] needs = child.needs(marks);
        // No derivation of a fact is older than its source, or counts without it.
        Fact fact = chosen[read].fact();
        if (reads[read].isCarried() && !fact.is(Fact.RESTATED)) {
            born = born.max(Time.ofEntry(fact));
            needs = marks.union(needs, new Stamp[] {fact.source()});
        }
        for (int i = 0; i < read; i++) {
            born = born.max(leads[i].born);
            needs = Marks.joined(needs, leads[i].needs(marks));
        }
        for (int k = 0; k < better.ends.size(); k++) {
            boolean isShared = child.restsOn(better.ends.get(k).token);
            for (int i = 0; i < read && !isShared; i++) {
                isShared = leads[i].restsOn(better.ends.get(k).token);
            }
            if (!isShared) {
                return false;
            }
        }
        return !born.isBefore(better.born) && marks.areAmong(better.needs(marks), needs);
    }

    private void clear(Premise premise, int state) {
        if (premise.derivation.is(state)) {
            premise.derivation.state &= ~state;
            rows.touch(premise.keeper);
        }
    }
}
