package org.crosswalk.core.program;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.Traverser;
import java.util.Arrays;
import java.util.List;
import org.crosswalk.value.Tau;

/** Which tables still lead to which. One does not if the latest edition that drops anything has dropped or narrowed a mapping between the two. */
public final class Ways {
    private final Atlas atlas;
    /** For each table those that lead to it in one hop. */
    private final SetMultimap<Integer, Integer> sources = HashMultimap.create();

    /** @param ever the heads of all texts that there have been */
    Ways(Atlas atlas, List<Target> ever) {
        this.atlas = atlas;
        Tau lastDrop = Tau.NONE;
        for (Target head : ever) {
            if (head.rule.version.fate() == Fate.DROPPED) {
                lastDrop = Tau.max(lastDrop, head.rule.version.until());
            } else {
                Arrays.stream(head.rule.tables).forEach(source -> sources.put(head.table, source));
            }
        }
        for (Target head : ever) {
            if (head.rule.version.fate() == Fate.DROPPED
                    && head.rule.version.until().equals(lastDrop)) {
                Arrays.stream(head.rule.tables).forEach(source -> sources.remove(head.table, source));
            }
        }
    }

    /** Whether what a peer has entered can still come to a table by way of these others. One of a later edition is given the benefit. */
    public boolean stillLead(int author, List<Integer> route, int home) {
        Iterable<Integer> reached = Traverser.<Integer>forGraph(
                        table -> atlas.distrustedBy(table).has(author)
                                ? List.of()
                                : Iterables.filter(sources.get(table), route::contains))
                .breadthFirst(home);
        return !route.stream().allMatch(atlas::knows)
                || Iterables.any(reached, table -> table != home && atlas.isTableOf(author, table));
    }
}
