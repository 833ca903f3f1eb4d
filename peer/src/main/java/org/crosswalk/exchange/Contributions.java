package org.crosswalk.exchange;

import java.util.HashSet;
import java.util.Set;
import org.crosswalk.plan.Rule.Part;

/** Works out the {@link Contributors} of a conclusion from its premises. */
record Contributions(Policy policy) {
    /** What one premise adds. */
    Contributors of(Fact fact, Part part) {
        boolean isSuspect = policy.isDistrustedSomewhere(fact.source().origin());
        if (part == Part.NONE || fact.is(Fact.DEFAULT | Fact.STOPGAP)) {
            return Contributors.NONE;
        } else if (part == Part.CONDITION && !isSuspect && fact.others().isEmpty()) {
            return Contributors.NONE;
        }
        Set<Integer> suspects = new HashSet<>(fact.others().suspects());
        if (isSuspect) {
            suspects.add(fact.source().origin());
        }
        Set<Stamp> transactions = new HashSet<>();
        if (part == Part.OPERAND && !fact.is(Fact.RESTATED)) {
            transactions.addAll(fact.others().transactions());
            transactions.add(fact.source());
        }
        return Contributors.of(transactions, suspects);
    }

    /** A gathered value stands for many edits, so it is held with none of them. */
    Contributors of(Fact carrier, boolean isRestated, Premise[] chosen, Program.Read[] reads, int count) {
        Set<Stamp> transactions = null;
        Set<Integer> suspects = null;
        for (int i = -1; i < count; i++) {
            Contributors more = i < 0 ? carrier.others() : of(chosen[i].fact(), reads[i].part());
            if (!more.isEmpty()) {
                transactions = transactions == null ? new HashSet<>() : transactions;
                suspects = suspects == null ? new HashSet<>() : suspects;
                transactions.addAll(more.transactions());
                suspects.addAll(more.suspects());
            }
        }
        if (transactions == null || suspects == null) {
            return Contributors.NONE;
        }
        transactions.remove(carrier.source());
        suspects.remove(carrier.source().origin());
        return Contributors.of(isRestated ? Set.of() : transactions, suspects);
    }
}
