package org.crosswalk.core.tracing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Route;
import org.crosswalk.core.program.Fate;
import org.crosswalk.model.network.Mapping;

/**
 * Puts a route, which is only a set of places, into the order of its mappings. Where several orders of peers fit equally well, it gives only the
 * end that they share. The {@link Premises} of the first peer of that then name the one before.
 */
final class Way {
    /** A mapping from one table of the route to another. {@code columns} counts the places of the route that it writes. */
    private record Hop(Mapping mapping, int from, int to, long columns) {}

    private static final int MOST_TRIES = 2_000;

    private final String origin;
    private final int end;
    private final List<Hop> hops = new ArrayList<>();
    private final Set<Integer> tables;
    private final List<Hop> path = new ArrayList<>();
    private List<Hop> best = List.of();

    /** How many of its hops, from the end, all equally likely ways share. */
    private int certain;

    private int tries;

    private Way(Plan plan, Rel rel, Route route, String origin) {
        this.origin = origin;
        end = rel.id;
        tables = route.tables().boxed().collect(Collectors.toSet());
        plan.latest().numbers.versionsAround(route.tables()).stream()
                .filter(version -> version.fate() != Fate.DROPPED)
                .forEach(version -> addHops(plan, version.mapping(), route));
        hops.sort(Comparator.comparing((Hop hop) -> !tables.contains(hop.from)).thenComparingLong(hop -> -hop.columns));
    }

    /** The names of the mappings by which something has come from its origin to this table, the last of them from the sender. */
    static List<String> of(Plan plan, Rel rel, Route route, String origin, String sender) {
        Way way = new Way(plan, rel, route, origin);
        List<Hop> last = way.hops.stream().filter(hop -> hop.to == rel.id).toList();
        List<Hop> ofSender =
                last.stream().filter(hop -> hop.mapping.source().equals(sender)).toList();
        // A row whose key was corrected is moved by its own peer, with no mapping.
        (ofSender.isEmpty() ? last.stream().filter(hop -> way.tables.contains(hop.from)) : ofSender.stream())
                .forEach(way::goBack);
        return way.best.subList(0, way.certain).reversed().stream()
                .map(hop -> hop.mapping.name())
                .toList();
    }

    private void addHops(Plan plan, Mapping mapping, Route route) {
        for (Mapping.Atom head : mapping.head()) {
            int to = plan.latest().id(mapping.target(), head.table());
            if (tables.contains(to)) {
                long columns = head.terms().stream()
                        .filter(term -> route.visited(Route.place(to, term.column()), true))
                        .count();
                mapping.body()
                        .forEach(atom -> hops.add(
                                new Hop(mapping, plan.latest().id(mapping.source(), atom.table()), to, columns)));
            }
        }
    }

    private void goBack(Hop last) {
        path.add(last);
        int order = best.isEmpty() ? 1 : likelihood().compare(path, best);
        if (order > 0) {
            best = List.copyOf(path);
            certain = best.size();
        } else if (order == 0) {
            certain = IntStream.range(1, certain)
                    .filter(i -> !path.get(i)
                            .mapping
                            .source()
                            .equals(best.get(i).mapping.source()))
                    .findFirst()
                    .orElse(certain);
        }
        for (Hop hop : last.from == end || ++tries > MOST_TRIES ? List.<Hop>of() : hops) {
            if (hop.to == last.from
                    && tables.contains(hop.from)
                    && path.stream().noneMatch(later -> later.from == hop.from)) {
                goBack(hop);
            }
        }
        path.removeLast();
    }

    /** The likeliest begins at the origin, passes the most peers, crosses the fewest links, and passes the most tables. */
    private Comparator<List<Hop>> likelihood() {
        return Comparator.comparing(
                        (List<Hop> way) -> way.getLast().mapping.source().equals(origin))
                .thenComparingLong(way ->
                        way.stream().map(hop -> hop.mapping.source()).distinct().count())
                .thenComparingLong(way -> -way.stream()
                        .filter(hop -> !hop.mapping.source().equals(hop.mapping.target()))
                        .count())
                .thenComparingInt(List::size);
    }
}
