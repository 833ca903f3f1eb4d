package org.crosswalk.engine;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.crosswalk.completion.Cleared;
import org.crosswalk.completion.Docket;
import org.crosswalk.completion.Gatekeeper;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;

/**
 * Takes cleared transactions through admission: all of a turn together if that is quick, and else one by one from the
 * docket. Only its origin's later ones wait long for a transaction. A repair is never put off, since it is judged row by row.
 */
final class Usher {
    /**
     * For a short while, an item is not overtaken in the tables that it changes. What was derived after its seal takes it for
     * granted, and may lack there what it has made needless.
     */
    private record Place(Set<Integer> tables, long keptUntilMs) {
        private static final long KEPT_MS = 1_000;

        static Place of(Docket.Item item, long nowMs) {
            return new Place(
                    item.cleared().rows().stream().map(RowId::owner).collect(Collectors.toSet()), nowMs + KEPT_MS);
        }
    }

    private final Bench bench;
    private final Gatekeeper gatekeeper;
    private final Foreman foreman;
    private final Consumer<Showing> publish;
    private final Map<Long, Docket.Item> items = new LinkedHashMap<>();
    /** The serial numbers of the items that the foreman has. */
    private final Set<Long> submitted = new HashSet<>();

    private final Map<Long, Place> places = new HashMap<>();

    private long nowMs;
    private long wakeAtMs = Long.MAX_VALUE;

    Usher(Bench bench, Gatekeeper gatekeeper, Foreman foreman, Consumer<Showing> publish) {
        this.bench = bench;
        this.gatekeeper = gatekeeper;
        this.foreman = foreman;
        this.publish = publish;
        bench.gates().docket().items().forEach(item -> items.put(item.serial(), item));
    }

    void setTime(long now) {
        nowMs = now;
    }

    long wakeAtMs() {
        return wakeAtMs;
    }

    boolean isIdle() {
        return items.isEmpty();
    }

    void work() {
        admit(gatekeeper.next());
        if (items.isEmpty()) {
            // Behind a docket, they would be admitted one by one.
            gatekeeper.unpark();
            gatekeeper.review(cleared -> publish.accept(bench.show(cleared, Set.of())));
        }
    }

    private void admit(List<Cleared> cleared) {
        List<Cleared> repairs =
                cleared.stream().filter(each -> each.transaction().isRepair()).toList();
        if (items.isEmpty() && !cleared.isEmpty()) {
            int rows = cleared.stream().mapToInt(each -> each.rows().size()).sum();
            Showing together = repairs.isEmpty() && cleared.stream().allMatch(Cleared::mayPark)
                    ? foreman.tryNow(rows, on -> on.show(cleared, Set.of()))
                    : bench.show(cleared, Set.of());
            if (together != null) {
                publish.accept(together);
                return;
            }
        }
        cleared.stream()
                .filter(each -> !each.transaction().isRepair())
                .map(bench.gates().docket()::add)
                .forEach(item -> items.put(item.serial(), item));
        if (!repairs.isEmpty()) {
            publish.accept(bench.show(repairs, Set.of()));
        }
        goThroughDocket();
    }

    private void goThroughDocket() {
        wakeAtMs = Long.MAX_VALUE;
        places.keySet().retainAll(items.keySet());
        items.forEach((serial, item) -> places.computeIfAbsent(serial, _ -> Place.of(item, nowMs)));
        boolean isFirst = true;
        Set<Integer> waitingOrigins = new HashSet<>();
        Set<Integer> awaitedTables = new HashSet<>();
        for (Docket.Item item : List.copyOf(items.values())) {
            Stamp transaction = item.cleared().transaction();
            Place place = requireNonNull(places.get(item.serial()));
            if (!waitingOrigins.contains(transaction.origin())
                    && !submitted.contains(item.serial())
                    && Collections.disjoint(awaitedTables, place.tables())) {
                if (!isFirst && !foreman.hasTime()) {
                    wakeAtMs = nowMs;
                    return;
                }
                isFirst = false;
                submit(item);
            }
            if (items.containsKey(item.serial())) {
                waitingOrigins.add(transaction.origin());
                if (nowMs < place.keptUntilMs()) {
                    awaitedTables.addAll(place.tables());
                    wakeAtMs = Math.min(wakeAtMs, place.keptUntilMs());
                }
            }
        }
    }

    /** Adds to what a job has shown the rows that needed it and a transaction that was shown meanwhile. */
    Showing complete(Showing shown, Stamp transaction) {
        List<Cleared> late = new ArrayList<>();
        for (Docket.Item item : List.copyOf(items.values())) {
            if (item.cleared().transaction().equals(transaction) && !submitted.contains(item.serial())) {
                items.remove(item.serial());
                bench.gates().docket().remove(item);
                late.add(item.cleared().offTheDocket());
            }
        }
        return shown.then(bench.show(late, shown.closed()));
    }

    private void submit(Docket.Item item) {
        record Done(Showing shown, boolean wasJob) {}
        submitted.add(item.serial());
        foreman.submit(
                item.cleared().rows().size(),
                on -> {
                    on.gates().docket().remove(item);
                    return new Done(on.show(List.of(item.cleared().offTheDocket()), Set.of()), on.isBranch());
                },
                done -> {
                    items.remove(item.serial());
                    submitted.remove(item.serial());
                    Stamp transaction = item.cleared().transaction();
                    publish.accept(done.wasJob() ? complete(done.shown(), transaction) : done.shown());
                });
    }
}
