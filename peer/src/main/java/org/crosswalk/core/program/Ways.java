package org.crosswalk.core.program;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.Traverser;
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
    private final SetMultimap<Integer, Integer> sources = HashMultimap.create();

    private Ways(Atlas atlas) {
        this.atlas = atlas;
    }

    /** By those that are not dropped, and are none of these. */
    public static Ways without(Atlas atlas, Set<String> mappings) {
        Ways ways = new Ways(atlas);
        ways.forEachHop(
                text -> text.fate() == Fate.KEPT
                        || (text.fate() == Fate.IN_FORCE
                                && !mappings.contains(text.mapping().name())),
                ways.sources::put);
        return ways;
    }

    /** By those that are not dropped, but not between two tables whose mapping the latest edition that drops anything has narrowed. */
    static Ways unbroken(Atlas atlas) {
        Tau lastDrop = atlas.numbers.versions().stream()
                .filter(text -> text.fate() == Fate.DROPPED)
                .map(Version::until)
                .reduce(Tau.NONE, Tau::max);
        Ways ways = without(atlas, Set.of());
        ways.forEachHop(text -> text.fate() == Fate.DROPPED && text.until().equals(lastDrop), ways.sources::remove);
        return ways;
    }

    private void forEachHop(Predicate<Version> counts, BiConsumer<Integer, Integer> toAndFrom) {
        for (Version text : Iterables.filter(atlas.numbers.versions(), counts::test)) {
            Mapping mapping = text.mapping();
            for (Mapping.Atom head : mapping.head()) {
                int to = atlas.id(mapping.target(), head.table());
                mapping.body().forEach(atom -> toAndFrom.accept(to, atlas.id(mapping.source(), atom.table())));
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
