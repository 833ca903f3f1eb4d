package org.crosswalk.core.program;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/** Which tables lead to which, at once or by way of others. */
final class Closures {
    private Closures() {}

    /** For each of so many tables those that it leads to, where each head is reached from these sources. */
    static BitSet[] of(int tables, List<Target> targets, Function<Target, int[]> sources) {
        BitSet[] reached = new BitSet[tables];
        Arrays.setAll(reached, _ -> new BitSet());
        targets.forEach(
                target -> Arrays.stream(sources.apply(target)).forEach(source -> reached[source].set(target.table)));
        for (int via = 0; via < reached.length; via++) {
            for (BitSet from : reached) {
                if (from.get(via)) {
                    from.or(reached[via]);
                }
            }
        }
        return reached;
    }

    /** For each table those that anchors can carry its rows to. */
    static BitSet[] byAnchors(int tables, List<Target> targets) {
        return of(tables, targets, target -> new int[] {target.rule.tables[target.anchor]});
    }
}
