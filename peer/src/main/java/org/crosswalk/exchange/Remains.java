package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * A combination that is dead at birth may have been sent before it was, and a revision may take back the only end that its
 * receiver has. So its killer has to follow. There are far too many to go through, so all candidates that lead to the same rows
 * are merged, and each such row gets the killers of them all.
 */
final class Remains {
    /** What decides where a premise leads. Of one that is only read, that is little more than its value. */
    private record Lead(Fact fact, Value value, @Nullable RowId spelt, long root, long echo) {}

    private Remains() {}

    static List<Premise> merge(List<Premise> candidates, Program.Read read, boolean isCarrier) {
        Map<Lead, List<Premise>> alike = new LinkedHashMap<>();
        for (Premise next : candidates) {
            if (!next.isFresh && !next.derivation.is(Derivation.IDLE)) {
                alike.computeIfAbsent(lead(next.derivation, read, isCarrier), _ -> new ArrayList<>())
                        .add(next);
            }
        }
        return alike.values().stream().map(Premise::new).toList();
    }

    private static Lead lead(Derivation premise, Program.Read read, boolean isCarrier) {
        Fact fact = premise.fact;
        if (isCarrier) {
            return new Lead(fact, premise.value, premise.spelt, premise.root(), premise.echo);
        }
        int flags = fact.flags() & (Fact.FAILED | Fact.ERASURE);
        Fact bare = new Fact(0, fact.value(), Stamp.FIRST, Stamp.FIRST, flags, 0, fact.depth());
        return new Lead(bare, premise.value, premise.spelt, read.namesHolder() ? premise.root() : 0, 0);
    }
}
