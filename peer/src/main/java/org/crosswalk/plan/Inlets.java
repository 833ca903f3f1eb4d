package org.crosswalk.plan;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.Traverser;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.crosswalk.network.Mapping;

/** Which of a peer's tables each neighbour's mappings write, and whose rows can come by way of it. All go by their ids. */
public final class Inlets {
    /** In place of a table: the bindings of placeholders, which follow the rows of any mapping. */
    public static final int ALIASES = 0;

    private final Catalogue catalogue;
    private final SetMultimap<Integer, Integer> tables = HashMultimap.create();
    private final Map<Integer, Set<Integer>> origins = new HashMap<>();
    private final Supplier<SetMultimap<Integer, Integer>> sources = Suppliers.memoize(this::sources);

    public Inlets(Catalogue catalogue, String self) {
        this.catalogue = catalogue;
        for (Mapping mapping : catalogue.network().mappings()) {
            if (mapping.target().equals(self)) {
                int sender = Ids.of(mapping.source());
                tables.put(sender, ALIASES);
                mapping.head()
                        .forEach(atom -> addWithParents(
                                sender, catalogue.relation(self, atom.table().name())));
            }
        }
    }

    public boolean writes(int sender, int table) {
        return tables.containsEntry(sender, table);
    }

    public boolean relays(int sender, int origin) {
        return origin == sender
                || origins.computeIfAbsent(
                                sender,
                                _ -> ImmutableSet.copyOf(Traverser.<Integer>forGraph(sources.get()::get)
                                        .breadthFirst(sender)))
                        .contains(origin);
    }

    /** A mapping also makes the placeholder parents of its rows. */
    private void addWithParents(int sender, Relation table) {
        if (tables.put(sender, table.id())) {
            table.table()
                    .foreignKeys()
                    .forEach(key -> addWithParents(sender, catalogue.relation(table.peer(), key.parent())));
        }
    }

    private SetMultimap<Integer, Integer> sources() {
        SetMultimap<Integer, Integer> found = HashMultimap.create();
        catalogue
                .network()
                .mappings()
                .forEach(mapping -> found.put(Ids.of(mapping.target()), Ids.of(mapping.source())));
        return found;
    }
}
