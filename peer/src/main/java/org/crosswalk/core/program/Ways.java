package org.crosswalk.core.program;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import org.crosswalk.model.network.Mapping;

/** Which tables lead to which, by some of the mappings that there have been. A route names tables and columns, but no mappings. */
public final class Ways {
    /** What one head of a text takes from a table. Its columns are those outside the key. */
    private record Hop(Version text, int from, List<Integer> columns) {
        boolean stays() {
            return text.fate() == Fate.KEPT || text.fate() == Fate.IN_FORCE;
        }
    }

    private final Atlas atlas;

    /** By the table that they lead to, and then by the one that they come from. */
    private final Map<Integer, ListMultimap<Integer, Hop>> hops = new ConcurrentHashMap<>();

    Ways(Atlas atlas) {
        this.atlas = atlas;
    }

    /** Whether what a peer has entered has a way through these tables on which it cannot have needed any of these mappings. */
    public boolean leadWithout(Set<String> mappings, int author, List<Integer> route, int home) {
        return leadAlong(
                route,
                author,
                home,
                (_, between) -> between.stream().anyMatch(Hop::stays)
                        && between.stream()
                                .noneMatch(hop -> hop.stays()
                                        && mappings.contains(hop.text.mapping().name())));
    }

    /** Whether a value that has been in these {@link Places} may have come by mappings that are neither dropped nor narrowed. */
    public boolean stillLead(int author, List<Integer> route, IntPredicate wasIn, int home) {
        return leadAlong(route, author, home, (table, between) -> {
            List<Hop> carriers = between.stream()
                    .filter(hop -> hop.columns.stream().anyMatch(column -> wasIn.test(Places.of(table, column))))
                    .toList();
            return isAnyUnbroken(carriers.isEmpty() ? between : carriers);
        });
    }

    /** The same for a delete, which has no route. */
    public boolean stillLead(int author, int home) {
        return lead(_ -> true, author, home, (_, between) -> isAnyUnbroken(between));
    }

    /** Whether a dropped mapping was on a way from a table back to itself. A key that was corrected on that way stays so. */
    public boolean hadCircled(int table) {
        if (!atlas.numbers.hasDrops()) {
            return false;
        }
        record Step(int table, boolean hasPassedADrop) {}
        Iterable<Step> reached = Traverser.<Step>forGraph(step -> Iterables.transform(
                        hops.computeIfAbsent(step.table, this::hopsTo).values(),
                        hop -> new Step(hop.from, step.hasPassedADrop || hop.text.fate() == Fate.DROPPED)))
                .breadthFirst(new Step(table, false));
        return Iterables.contains(reached, new Step(table, true));
    }

    private boolean isAnyUnbroken(List<Hop> between) {
        return between.stream().anyMatch(hop -> hop.stays() && !narrows(hop, between));
    }

    /** Whether it has taken the place of one that the latest drop has dropped. Earlier drops have done their work. */
    private boolean narrows(Hop hop, List<Hop> others) {
        return others.stream()
                .map(Hop::text)
                .anyMatch(old -> old.fate() == Fate.DROPPED
                        && old.until().equals(atlas.lastDrop())
                        && (old.number() == hop.text.number() || atlas.isAddedBy(old.until(), hop.text.mapping())));
    }

    /** Any table of a later edition may lead there. */
    private boolean leadAlong(List<Integer> route, int author, int home, BiPredicate<Integer, List<Hop>> isOpen) {
        return !route.stream().allMatch(atlas::knows) || lead(route::contains, author, home, isOpen);
    }

    private boolean lead(IntPredicate mayPass, int author, int home, BiPredicate<Integer, List<Hop>> isOpen) {
        Iterable<Integer> reached = Traverser.<Integer>forGraph(table -> {
                    ListMultimap<Integer, Hop> bySource = hops.computeIfAbsent(table, this::hopsTo);
                    return atlas.distrustedBy(table).has(author)
                            ? List.of()
                            : Iterables.filter(
                                    bySource.keySet(),
                                    from -> mayPass.test(from) && isOpen.test(table, bySource.get(from)));
                })
                .breadthFirst(home);
        return Iterables.any(reached, table -> table != home && atlas.isTableOf(author, table));
    }

    private ListMultimap<Integer, Hop> hopsTo(int table) {
        Numbers numbers = atlas.numbers;
        List<Hop> found = new ArrayList<>();
        for (Version text : numbers.versionsOf(numbers.peersOfTables().get(table))) {
            Mapping mapping = text.mapping();
            for (Mapping.Atom head : mapping.head()) {
                if (numbers.table(mapping.target(), head.table().name()) == table) {
                    List<Integer> columns = head.terms().stream()
                            .map(Mapping.Term::column)
                            .filter(column -> !head.table().key().contains(column))
                            .toList();
                    mapping.body()
                            .forEach(atom -> found.add(new Hop(
                                    text,
                                    numbers.table(mapping.source(), atom.table().name()),
                                    columns)));
                }
            }
        }
        return Multimaps.index(found, Hop::from);
    }
}
