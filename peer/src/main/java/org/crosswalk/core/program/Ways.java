package org.crosswalk.core.program;

import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.value.Tau;

/** Which tables lead to which, by some of the mappings that there have been. */
public final class Ways {
    private final Atlas atlas;
    /** For each table those that lead to it in one hop. */
    private final List<Set<Integer>> sources;

    Ways(Atlas atlas, List<Set<Integer>> sources) {
        this.atlas = atlas;
        this.sources = sources;
    }

    /** By those that are not dropped, and are none of these. */
    public static Ways without(Atlas atlas, Set<String> mappings) {
        return new Ways(atlas, sourcesWithout(atlas.numbers, mappings));
    }

    private static List<Set<Integer>> sourcesWithout(Numbers numbers, Set<String> mappings) {
        List<Set<Integer>> sources = numbers.forEachTable(HashSet::new);
        forEachHop(
                numbers,
                text -> text.fate() == Fate.KEPT
                        || (text.fate() == Fate.IN_FORCE
                                && !mappings.contains(text.mapping().name())),
                (to, from) -> sources.get(to).add(from));
        return sources;
    }

    /** By those that are not dropped, but not between two tables whose mapping the latest edition that drops anything has narrowed. */
    static List<Set<Integer>> unbrokenSources(Numbers numbers) {
        Tau lastDrop = numbers.versions().stream()
                .filter(text -> text.fate() == Fate.DROPPED)
                .map(Version::until)
                .reduce(Tau.NONE, Tau::max);
        List<Set<Integer>> sources = sourcesWithout(numbers, Set.of());
        forEachHop(
                numbers,
                text -> text.fate() == Fate.DROPPED && text.until().equals(lastDrop),
                (to, from) -> sources.get(to).remove(from));
        return sources;
    }

    private static void forEachHop(Numbers numbers, Predicate<Version> counts, BiConsumer<Integer, Integer> toAndFrom) {
        for (Version text : Iterables.filter(numbers.versions(), counts::test)) {
            Mapping mapping = text.mapping();
            for (Mapping.Atom head : mapping.head()) {
                int to = numbers.table(mapping.target(), head.table().name());
                mapping.body()
                        .forEach(atom -> toAndFrom.accept(
                                to, numbers.table(mapping.source(), atom.table().name())));
            }
        }
    }

    /** Whether what a peer has entered can come to a table by way of these others. Any table of a later edition may lead there. */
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
