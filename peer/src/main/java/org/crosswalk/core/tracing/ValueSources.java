package org.crosswalk.core.tracing;

import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.crosswalk.core.delivery.Link;
import org.crosswalk.core.meaning.Binding;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Route;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Row;
import org.crosswalk.model.api.Explanation;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** Says of a value in a row who entered it and how it came, from the event that brought it. */
final class ValueSources {
    private record Arrival(Row item, Event event, Route route) {}

    private record WayKey(Rel rel, Route route, String origin, int feed) {}

    private static final int OWN_EDITS = 0;

    /** Copies of one event lie in the order of their arrival, which a recovery changes. */
    private static final Comparator<Arrival> LATEST =
            Comparator.comparing((Arrival found) -> found.event.tau).thenComparingLong(found -> found.event.source);

    private final Traced traced;
    private final Plan plan;
    private final Map<WayKey, List<String>> ways = new HashMap<>();

    ValueSources(Traced traced) {
        this.traced = traced;
        plan = traced.plan();
    }

    /** {@code items} are those that the row is made of. A default has come as its row did. */
    Explanation.Source of(List<Row> items, int column, Cell cell, Tau author, Explanation.Fate fate) {
        return asOf(Tau.NEVER, items, column, cell, author, fate);
    }

    /** By the last event up to a tau that has brought it. */
    Explanation.Source asOf(Tau tau, List<Row> items, int column, Cell cell, Tau author, Explanation.Fate fate) {
        String origin = plan.peerName(author.origin());
        Optional<Arrival> derived = arrival(tau, items, column, author, cell.route()::equals)
                .or(() -> arrival(tau, items, Authorship.ROW, author, _ -> true))
                // No mapping gives a placeholder parent.
                .filter(found -> found.event.feed() != OWN_EDITS
                        && !found.event.body.birth().equals(Binding.BIRTH));
        return new Explanation.Source(
                valueOf(items.getFirst().rel, column, cell),
                origin,
                plan.name(author),
                author.sortable(),
                traced.dates().of(author).truncatedTo(ChronoUnit.SECONDS),
                derived.map(found -> ways.computeIfAbsent(
                                new WayKey(found.item.rel, found.route, origin, found.event.feed()), this::way))
                        .orElse(List.of()),
                derived.map(found -> Witness.of(plan, found.item, found.event).numbers())
                        .orElse(List.of()),
                fate,
                false,
                !cell.isInsert());
    }

    /** As the row would show it. */
    Value valueOf(Rel rel, int column, Cell cell) {
        if (column == Authorship.ROW) {
            return new Value.Bool(true);
        }
        return cell.value().isReal() || !rel.mayBeUnknown[column]
                ? cell.value()
                : rel.table
                        .columns()
                        .get(column)
                        .type()
                        .fitOrKeep(traced.visibility().tables().binding.resolve(cell.value()));
    }

    /** The archive is read only if no event in hand has brought it. */
    private Optional<Arrival> arrival(Tau tau, List<Row> items, int column, Tau author, Predicate<Route> isItsRoute) {
        Supplier<Optional<Arrival>> inHand = () -> items.stream()
                .flatMap(item -> item.events.stream()
                        .filter(event -> !event.isAnti()
                                && traced.visibility().mayShow(event)
                                && event.tau.isAtMost(tau)
                                && Authorship.gives(event.kind))
                        .flatMap(event -> Authorship.cells(event.body, column)
                                .filter(cell ->
                                        Authorship.of(cell, event.body).equals(author) && isItsRoute.test(cell.route()))
                                .map(cell -> new Arrival(item, event, cell.route())))
                        .max(LATEST)
                        .stream())
                .findFirst();
        return inHand.get().or(() -> {
            items.forEach(item -> traced.rows().reach(item, author));
            return inHand.get();
        });
    }

    private List<String> way(WayKey key) {
        String sender = traced.delivery().links.stream()
                .filter(link -> link.eventFeed() == key.feed)
                .map(Link::name)
                .findFirst()
                .orElse(plan.peers.get(plan.self));
        return Way.of(plan, key.rel, key.route, key.origin, sender);
    }
}
