package org.crosswalk.engine;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.crosswalk.completion.Cleared;
import org.crosswalk.completion.Docket;
import org.crosswalk.completion.Gatekeeper;
import org.crosswalk.exchange.Stamp;

/**
 * Takes cleared transactions through admission: all of a turn together if that is quick, and else one by one from the
 * docket. Only its origin's later ones wait for a transaction. A repair is never put off, since it is judged row by row.
 */
final class Usher {
    private final Bench bench;
    private final Gatekeeper gatekeeper;
    private final Foreman foreman;
    private final Consumer<Showing> publish;
    private final Map<Long, Docket.Item> items = new LinkedHashMap<>();
    /** The serial numbers of the items that the foreman has. */
    private final Set<Long> submitted = new HashSet<>();

    private boolean isDue;

    Usher(Bench bench, Gatekeeper gatekeeper, Foreman foreman, Consumer<Showing> publish) {
        this.bench = bench;
        this.gatekeeper = gatekeeper;
        this.foreman = foreman;
        this.publish = publish;
        bench.gates().docket().items().forEach(item -> items.put(item.serial(), item));
    }

    boolean isDue() {
        return isDue;
    }

    boolean isIdle() {
        return items.isEmpty();
    }

    void work() {
        admit(gatekeeper.next());
        if (items.isEmpty()) {
            // Behind a docket, they would be admitted one by one.
            gatekeeper.unpark();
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
        isDue = false;
        boolean isFirst = true;
        Set<Integer> waitingOrigins = new HashSet<>();
        for (Docket.Item item : List.copyOf(items.values())) {
            Stamp transaction = item.cleared().transaction();
            if (!waitingOrigins.contains(transaction.origin()) && !submitted.contains(item.serial())) {
                if (!isFirst && !foreman.hasTime()) {
                    isDue = true;
                    return;
                }
                isFirst = false;
                submit(item);
            }
            if (items.containsKey(item.serial())) {
                waitingOrigins.add(transaction.origin());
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
