package org.crosswalk.core.oldnames;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;

/** Renames the ids that are invented on a cycle. Named by the keys of their body rows, each lap would have invented one more. */
final class Echoes {
    private record Crossing(List<String> from, String table) {}

    private final Flows flows;
    private final Multiset<Crossing> inventions = HashMultiset.create();

    Echoes(Network network) {
        flows = new Flows(network);
        for (Mapping mapping : network.mappings()) {
            Body body = new Body(mapping);
            flows.add(mapping, body, new Inventor(mapping, body, key -> {
                inventions.add(crossing(key));
                return key.byKeys();
            }));
        }
    }

    Flows flows() {
        return flows;
    }

    Formula rename(Inventor.Key key) {
        List<Integer> slots = key.byKeys().slots();
        // Two inventions from the same rows are two things, such as a home address and a term address.
        if (slots.isEmpty() || inventions.count(crossing(key)) > 1) {
            return key.byKeys();
        }
        if (key.copied().keySet().containsAll(slots)) {
            return byColumns(key, slots);
        }
        if (slots.size() > 1 || !flows.returns(key.table().name(key.column()), key.body(), slots.getFirst())) {
            return key.byKeys();
        }
        for (Body.Source source : key.body().sources(slots.getFirst())) {
            if (source.table().isId(source.column())) {
                long family = flows.family(source.name())
                        .mapToLong(OldIds::role)
                        .min()
                        .orElseThrow();
                return new Formula.Rooted(key.table().role(key.column()), family, slots.getFirst());
            }
        }
        return key.byKeys();
    }

    private Formula byColumns(Inventor.Key key, List<Integer> slots) {
        Map<Integer, Formula> values = new TreeMap<>();
        for (int slot : slots) {
            int column = requireNonNull(key.copied().get(slot));
            if (!flows.returns(key.table().name(column), key.body(), slot)) {
                return key.byKeys();
            }
            values.put(column, Formula.copy(slot, key.table().type(column)));
        }
        return new Formula.Invented(
                Hasher.Sort.NAMED,
                key.table().role(key.column(), List.copyOf(values.keySet())),
                List.copyOf(values.values()));
    }

    private static Crossing crossing(Inventor.Key key) {
        return new Crossing(
                key.byKeys().slots().stream()
                        .flatMap(slot -> key.body().sources(slot).stream())
                        .map(Body.Source::name)
                        .toList(),
                key.table().name());
    }
}
