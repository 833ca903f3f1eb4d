package org.crosswalk.exchange;

import java.util.HashSet;
import java.util.Set;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule.Part;

/** Works out the {@link Contributors} of a program's conclusions from their premises. */
record Contributions(Policy policy, Program program) {
    /** Whether two premises make the same difference to them. */
    boolean areLevel(Fact one, Fact other, Part part) {
        if (part != Part.GUARD) {
            return of(one, part).equals(of(other, part));
        }
        for (Program.Head head : program.heads) {
            Relation table = head.rule.target();
            if (table != null && isDistrusted(one, table) != isDistrusted(other, table)) {
                return false;
            }
        }
        return true;
    }

    boolean hasDistrustedGuard(Relation table, Premise[] chosen, Program.Read[] reads, int count) {
        for (int i = 0; i < count; i++) {
            if (reads[i].part() == Part.GUARD && isDistrusted(chosen[i].fact(), table)) {
                return true;
            }
        }
        return false;
    }

    /** A gathered value stands for many edits, so it is held with none of them. */
    Contributors of(
            Fact carrier, boolean isRestated, boolean standsIn, Premise[] chosen, Program.Read[] reads, int count) {
        Contributors all = standsIn
                ? carrier.others().plus(Contributors.of(Set.of(), Set.of(Contributors.keptFrom(policy.self()))))
                : carrier.others();
        for (int i = 0; i < count; i++) {
            all = all.plus(of(chosen[i].fact(), reads[i].part()));
        }
        if (all.isEmpty()) {
            return all;
        }
        Set<Stamp> transactions = new HashSet<>(isRestated ? Set.of() : all.transactions());
        Set<Integer> suspects = new HashSet<>(all.suspects());
        transactions.remove(carrier.source());
        suspects.remove(carrier.source().origin());
        return Contributors.of(transactions, suspects);
    }

    private Contributors of(Fact fact, Part part) {
        if (part == Part.NONE || part == Part.GUARD) {
            return Contributors.NONE;
        } else if (fact.is(Fact.DEFAULT | Fact.STOPGAP) && !fact.is(Fact.RECALLED)) {
            return Contributors.of(Set.of(), fact.others().suspects());
        }
        int origin = fact.enteredIn().origin();
        boolean holds = part == Part.OPERAND && !fact.is(Fact.RESTATED | Fact.RECALLED);
        return Contributors.of(
                        holds ? Set.of(fact.source()) : Set.of(),
                        policy.isDistrustedSomewhere(origin) ? Set.of(origin) : Set.of())
                .plus(
                        holds
                                ? fact.others()
                                : Contributors.of(Set.of(), fact.others().suspects()));
    }

    private boolean isDistrusted(Fact fact, Relation table) {
        return policy.distrusts(table, fact.enteredIn(), fact.others());
    }
}
