package org.crosswalk.exchange;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses, from leads that leave a choice, the few combinations of members that are due. At each point of some {@link Worlds} a lead
 * is stood for by its first living member, and a combination is due where that has changed in any lead.
 */
final class Coverage {
    /** With more unstable transactions that make a difference, the carrier relies on some of them. */
    private static final int MOST_DOUBTS = 2;

    private static final int MOST_DOUBTS_TO_AVOID_RELIANCE = 4;

    private static final int MOST_DOUBTS_IN_A_SUPPLY = 7;

    /** An inventory gives what each member of a lead would give only if there are no more than this. */
    private static final int MOST_GIVEN = 3;

    private static final int MOST_TRIED = 4_096;

    private final Lead[] leads;
    private final int count;
    private final RowId about;
    private final Firing.Run run;
    private final Work work;
    private final List<List<Premise>> members = new ArrayList<>();
    private final List<List<Premise>> betters = new ArrayList<>();
    private final Time from;
    private final Time until;

    /** What every reader shows to whom this matters. */
    private Stamp[] certain;

    Coverage(Lead[] leads, int count, RowId about, Firing.Run run) {
        this.leads = leads;
        this.count = count;
        this.about = about;
        this.run = run;
        work = run.work();
        certain = work.needs;
        Time born = Time.ALWAYS;
        Time due = Time.NEVER;
        Time dueUntil = Time.ALWAYS;
        Time gone = Time.NEVER;
        for (int i = 0; i < count; i++) {
            dueUntil = dueUntil.max(leads[i].dueUntil);
            born = born.max(leads[i].born);
            due = due.min(leads[i].due);
            gone = gone.min(leads[i].gone);
        }
        from = born.max(due);
        until = gone.min(dueUntil);
    }

    void choose(Consumer<Premise[]> sink) {
        for (int i = 0; i < count; i++) {
            members.add(near(leads[i].contenders));
            betters.add(near(leads[i].betters));
        }
        Worlds worlds = from.isBefore(until) ? narrow() : null;
        if (worlds == null) {
            return;
        }
        BitSet[][] firsts = new BitSet[count][];
        BitSet due = worlds.all();
        BitSet living = worlds.all();
        BitSet unchanged = worlds.all();
        for (int i = 0; i < count && !due.isEmpty(); i++) {
            firsts[i] = new BitSet[members.get(i).size()];
            sort(i, worlds, firsts[i], due, living, unchanged);
        }
        due.andNot(unchanged);
        for (int point = due.nextSetBit(0); point >= 0; point = due.nextSetBit(point + 1)) {
            Premise[] chosen = new Premise[count];
            BitSet covered = (BitSet) due.clone();
            Time born = Time.ALWAYS;
            End killer = null;
            for (int i = 0; i < count; i++) {
                int first = 0;
                while (!firsts[i][first].get(point)) {
                    first++;
                }
                chosen[i] = members.get(i).get(first);
                covered.and(firsts[i][first]);
                born = born.max(chosen[i].born);
                killer = End.earlier(killer, chosen[i].killer);
            }
            // What is dead at birth may leave if the same is concluded from other members.
            if (killer == null || born.isBefore(killer.time) || living.get(worlds.inWhole(point)) || work.isSupply()) {
                due.andNot(covered);
                sink.accept(chosen);
                giveOthers(chosen, sink);
            } else {
                work.rely(killer.needs, about);
                due.andNot(worlds.lacking(killer.needs));
            }
        }
    }

    /** The combinations of members on which something rests, unless there are very many. */
    List<List<Premise>> among(Supports supports) {
        List<List<Premise>> used = new ArrayList<>(count);
        long size = 1;
        for (int i = 0; i < count && size > 0 && size <= MOST_TRIED; i++) {
            used.add(leads[i].members.stream().filter(supports::has).toList());
            size *= used.getLast().size();
        }
        return size == 0 || size > MOST_TRIED
                ? List.of()
                : Lists.cartesianProduct(used).stream()
                        .filter(Coverage::haveMet)
                        .toList();
    }

    /** Finds where each member of a lead is the first, and narrows where all leads are wanted, living, and as they were. */
    private void sort(int read, Worlds worlds, BitSet[] firsts, BitSet wanted, BitSet living, BitSet unchanged) {
        BitSet taken = new BitSet();
        BitSet takenBefore = new BitSet();
        for (Premise better : betters.get(read)) {
            BitSet life = worlds.life(better);
            taken.or(life);
            takenBefore.or(better.isStirred() ? worlds.lifeBefore(better, Time.NEVER) : life);
        }
        wanted.andNot(taken);
        BitSet any = new BitSet();
        BitSet same = new BitSet();
        for (int k = 0; k < firsts.length; k++) {
            Premise member = members.get(read).get(k);
            BitSet life = worlds.life(member);
            BitSet before = member.isStirred() ? worlds.lifeBefore(member, Time.NEVER) : life;
            firsts[k] = (BitSet) life.clone();
            firsts[k].andNot(any);
            if (!firsts[k].isEmpty()) {
                any.or(life);
                BitSet kept =
                        member.isStirred() ? worlds.lifeBefore(member, member.reprievedFrom) : (BitSet) life.clone();
                kept.andNot(takenBefore);
                kept.and(firsts[k]);
                same.or(kept);
            }
            takenBefore.or(before);
        }
        wanted.and(any);
        living.and(any);
        unchanged.and(same);
    }

    private List<Premise> near(List<Premise> premises) {
        List<Premise> near = new ArrayList<>(premises.size());
        for (Premise premise : premises) {
            if (premise.born.isBefore(until) && from.isBefore(premise.lastsUntil())) {
                near.add(premise);
            }
        }
        return near;
    }

    /** Leaves out the members that another outlasts, and relies on transactions until few are in doubt. Null if a lead has none left. */
    private @Nullable Worlds narrow() {
        for (int round = 0; ; round++) {
            for (List<Premise> ofLead : members) {
                if (ofLead.isEmpty()) {
                    return null;
                }
                certain = Marks.joined(certain, Lead.commonNeeds(ofLead, work.marks));
            }
            int most = work.isSupply()
                    ? MOST_DOUBTS_IN_A_SUPPLY
                    : work.avoidsReliance ? MOST_DOUBTS_TO_AVOID_RELIANCE : MOST_DOUBTS;
            Stamp[] doubts = Worlds.doubts(all(), certain, until, work.marks);
            if (doubts.length > most) {
                for (int i = 0; i < count; i++) {
                    dropOutlasted(members.get(i), betters.get(i));
                }
                if (members.stream().anyMatch(List::isEmpty)) {
                    return null;
                }
                doubts = Worlds.doubts(all(), certain, until, work.marks);
            }
            if (doubts.length <= most) {
                return new Worlds(all(), doubts, from, until, run.since());
            }
            Stamp[] relied = work.reliedAmong(doubts);
            // The first mostly settles it. In a crowd each round takes twice as many, since it compares all members.
            int more = Math.clamp(1L << Math.clamp(round - 2, 0, Integer.SIZE), 1, doubts.length - most);
            relied = relied.length > 0 ? relied : Arrays.copyOf(doubts, more);
            work.rely(relied, about);
            certain = Marks.joined(certain, relied);
        }
    }

    private List<Premise> all() {
        int size = 0;
        for (int i = 0; i < count; i++) {
            size += betters.get(i).size() + members.get(i).size();
        }
        List<Premise> all = new ArrayList<>(size);
        for (int i = 0; i < count; i++) {
            all.addAll(betters.get(i));
            all.addAll(members.get(i));
        }
        return all;
    }

    private void dropOutlasted(List<Premise> ofLead, List<Premise> itsBetters) {
        for (int k = ofLead.size() - 1; k >= 0; k--) {
            Premise member = ofLead.get(k);
            boolean isOutlasted = false;
            for (int j = 0; j < itsBetters.size() + k && !isOutlasted && (member.isFresh || !member.hasFreshEnd); j++) {
                isOutlasted =
                        outlasts(j < itsBetters.size() ? itsBetters.get(j) : ofLead.get(j - itsBetters.size()), member);
            }
            if (isOutlasted) {
                ofLead.remove(k);
            }
        }
    }

    private boolean outlasts(Premise one, Premise other) {
        if (from.max(other.born).isBefore(one.born)
                || !work.marks.areAmong(one.needs(work.marks), Marks.joined(certain, other.needs(work.marks)))) {
            return false;
        }
        for (End end : one.tellingEnds()) {
            boolean isShared = !end.time.isBefore(until.min(other.gone))
                    || other.restsOn(end.token)
                    || end.isMatchedAmong(other.ends, work.marks);
            for (int i = 0; i < count && !isShared; i++) {
                isShared = leads[i].restsOn(end.token);
            }
            if (!isShared) {
                return false;
            }
        }
        return true;
    }

    /** Another member may have been chosen before the disk was lost. Whatever is not given again is ended, with all that rests on it. */
    private void giveOthers(Premise[] chosen, Consumer<Premise[]> sink) {
        for (int i = 0; work.isExhaustive && i < count; i++) {
            List<Premise> all = leads[i].members;
            boolean mustGuess = all.size() <= MOST_GIVEN && all.stream().noneMatch(work.supports::has);
            for (Premise other : mustGuess ? all : List.<Premise>of()) {
                if (!other.equals(chosen[i]) && other.derivation.mayHaveBeenRead()) {
                    Premise[] variant = chosen.clone();
                    variant[i] = other;
                    if (haveMet(Arrays.asList(variant))) {
                        sink.accept(variant);
                    }
                }
            }
        }
    }

    private static boolean haveMet(List<Premise> premises) {
        Time born = Time.ALWAYS;
        Time gone = Time.NEVER;
        for (Premise premise : premises) {
            born = born.max(premise.born);
            gone = gone.min(premise.gone);
        }
        return born.isBefore(gone);
    }
}
