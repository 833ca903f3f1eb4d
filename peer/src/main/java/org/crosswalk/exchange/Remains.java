package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The choices of premises, dead at birth, that a firing has gone on from after a revision. Each has only to take its killer and
 * its revisions to the rows that it may once have reached, so one stands for all that would take the same to the same rows.
 */
final class Remains {
    /** What decides where a premise leads. Of one that is only read, that is little more than its value. */
    private record Lead(Fact fact, Value value, @Nullable RowId spelt, long root, long echo) {}

    private record Errand(
            List<Lead> leads,
            @Nullable End killer,
            @Nullable End oldKiller,
            Set<End> revisions) {}

    private Map<Errand, Time> earliest = new HashMap<>();

    /** Returns false if the first so many premises add nothing to an earlier choice. */
    boolean add(Program.Cell cell, Premise[] chosen, Program.Read[] reads, int count) {
        List<Lead> leads = new ArrayList<>(count);
        Set<End> revisions = new HashSet<>();
        End killer = null;
        End oldKiller = null;
        Time born = Time.ALWAYS;
        for (int i = 0; i < count; i++) {
            Premise premise = chosen[i];
            leads.add(lead(premise.derivation, reads[i], reads[i].equals(cell.reads[cell.carrier])));
            revisions.addAll(premise.reprieves);
            killer = End.earlier(killer, premise.killer);
            oldKiller = End.earlier(oldKiller, premise.oldKiller);
            born = born.max(premise.born);
        }
        Errand errand = new Errand(leads, killer, oldKiller, revisions);
        if (!born.isBefore(earliest.getOrDefault(errand, Time.NEVER))) {
            return false;
        }
        earliest.put(errand, born);
        return true;
    }

    void clear() {
        earliest = earliest.isEmpty() ? earliest : new HashMap<>();
    }

    private static Lead lead(Derivation premise, Program.Read read, boolean isCarrier) {
        Fact fact = premise.fact;
        if (isCarrier) {
            return new Lead(fact, premise.value, premise.spelt, premise.root(), premise.echo);
        }
        Fact bare = new Fact(0, fact.value(), Stamp.FIRST, Stamp.FIRST, fact.flags() & Fact.FAILED, 0, fact.depth());
        return new Lead(bare, premise.value, premise.spelt, read.namesHolder() ? premise.root() : 0, 0);
    }
}
