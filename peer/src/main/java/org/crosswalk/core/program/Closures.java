package org.crosswalk.core.program;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Which tables lead to which, at once or by way of others. Tables with the same answer share one set, which nobody may change. */
final class Closures {
    private Closures() {}

    /** For each of so many tables those that it leads to, where each head is reached from these sources. */
    static BitSet[] of(int tables, List<Target> targets, Function<Target, int[]> sources) {
        return closure(tables, edges(targets, sources));
    }

    /** For each table those from which anchors can carry rows to it. */
    static BitSet[] byAnchorsBackwards(int tables, List<Target> targets) {
        return closure(tables, edges(targets, Closures::anchor).inverse());
    }

    private static int[] anchor(Target target) {
        return new int[] {target.rule.tables[target.anchor]};
    }

    private static ImmutableSetMultimap<Integer, Integer> edges(List<Target> targets, Function<Target, int[]> sources) {
        ImmutableSetMultimap.Builder<Integer, Integer> edges = ImmutableSetMultimap.builder();
        targets.forEach(
                target -> Arrays.stream(sources.apply(target)).forEach(source -> edges.put(source, target.table)));
        return edges.build();
    }

    static BitSet[] closure(int tables, ImmutableSetMultimap<Integer, Integer> edges) {
        BitSet[] reached = new BitSet[tables];
        Interner<BitSet> shared = Interners.newStrongInterner();
        Components cycles = new Components(tables, table -> Ints.toArray(edges.get(table)), cycle -> {
            BitSet all = new BitSet(0);
            for (int next : Iterables.concat(Iterables.transform(cycle, edges::get))) {
                if (!all.get(next) && reached[next] != null) {
                    all.or(reached[next]);
                }
                all.set(next);
            }
            BitSet one = shared.intern(all);
            cycle.forEach(table -> reached[table] = one);
        });
        IntStream.range(0, tables).forEach(cycles::findFrom);
        return reached;
    }

    /** For each table those that anchors can carry its rows to. */
    static BitSet[] byAnchors(int tables, List<Target> targets) {
        return of(tables, targets, Closures::anchor);
    }
}
