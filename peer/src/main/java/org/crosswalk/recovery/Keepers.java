package org.crosswalk.recovery;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.completion.Completion;
import org.crosswalk.completion.Excuses;
import org.crosswalk.exchange.Stamp;

/**
 * Leaves this peer's {@link Excuses} with neighbours. A recovery hears all of those, so two that have to do with the origin are
 * enough, even if one loses its disk too. While there is none, nothing of that origin has come here.
 */
final class Keepers {
    private final int self;
    private final Excuses excuses;
    private final Completion completion;
    private final Collection<Neighbour> neighbours;
    private final Set<Integer> originsWithout = new HashSet<>();

    /** How many origins the neighbours that are there followed in the last turn. */
    private int followed;

    Keepers(int self, Excuses excuses, Completion completion, Collection<Neighbour> neighbours) {
        this.self = self;
        this.excuses = excuses;
        this.completion = completion;
        this.neighbours = neighbours;
    }

    void leave(List<Stamp> shown) {
        Set<Stamp> due = new LinkedHashSet<>(overdue());
        due.addAll(shown);
        excuses.keep(self, shown);
        ListMultimap<String, Stamp> byKeeper = LinkedListMultimap.create();
        for (Stamp transaction : due) {
            List<Neighbour> keepers = of(transaction.origin());
            keepers.forEach(keeper -> byKeeper.put(keeper.name, transaction));
            if (keepers.isEmpty()) {
                originsWithout.add(transaction.origin());
            }
        }
        Multimaps.asMap(byKeeper)
                .forEach((keeper, some) ->
                        completion.post(keeper, Stamp.sealedRepair(self), Errands.excuse(self, some)));
    }

    /** Those whose origins have had no keeper until now. A later transaction may bring their rows. */
    private List<Stamp> overdue() {
        int before = followed;
        followed = originsWithout.isEmpty()
                ? 0
                : neighbours.stream()
                        .mapToInt(neighbour -> neighbour.open() == null ? 0 : neighbour.port.followed())
                        .sum();
        if (followed == before) {
            return List.of();
        }
        Set<Integer> origins =
                originsWithout.stream().filter(origin -> !of(origin).isEmpty()).collect(Collectors.toSet());
        originsWithout.removeAll(origins);
        return origins.isEmpty()
                ? List.of()
                : excuses.of(self).stream()
                        .filter(shown -> origins.contains(shown.origin()))
                        .toList();
    }

    private List<Neighbour> of(int origin) {
        return neighbours.stream()
                .filter(neighbour -> neighbour.open() != null && neighbour.port.follows(origin))
                .sorted(Comparator.comparing((Neighbour neighbour) -> neighbour.isLaptop)
                        .thenComparingLong(neighbour -> neighbour.port.backlog()))
                .limit(2)
                .toList();
    }
}
