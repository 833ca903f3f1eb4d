package org.crosswalk.plan;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.Traverser;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.crosswalk.network.Mapping;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Type;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** Which of a peer's tables each neighbour's mappings write, and whose rows can come by way of it. All go by their ids. */
public final class Inlets {
    /** In place of a table: the bindings of placeholders, which follow the rows of any mapping. */
    public static final int ALIASES = 0;

    /** One head. {@code constants} has each column that it writes, with NULL if that is no constant. */
    private record Inlet(int sender, Relation table, Map<Integer, Value> constants) {
        static Inlet of(int sender, Head head) {
            Map<Integer, Value> constants = new HashMap<>();
            head.terms()
                    .forEach((column, term) -> constants.put(
                            column,
                            term instanceof Term.Computed(Expression.Literal(Value constant), Type type, long _)
                                    ? type.fitOrKeep(constant)
                                    : Value.NULL));
            return new Inlet(sender, head.relation(), constants);
        }

        boolean makes(List<Value> key, int column, @Nullable Value value) {
            for (int i = 0; i < key.size(); i++) {
                if (!mayHave(table.table().key().get(i), key.get(i))) {
                    return false;
                }
            }
            return column == Relation.EXISTS || mayHave(column, value);
        }

        private boolean mayHave(int column, @Nullable Value value) {
            Value constant = constants.get(column);
            return constant != null && (value == null || constant instanceof Value.Null || constant.equals(value));
        }
    }

    private final Catalogue catalogue;
    private final ListMultimap<Integer, Inlet> inlets = ArrayListMultimap.create();
    private final SetMultimap<Integer, Integer> tables = HashMultimap.create();

    /** For each sender, its mappings that make placeholders which others may have to follow. */
    private final SetMultimap<Integer, Integer> naming = HashMultimap.create();

    private final Map<Integer, Set<Integer>> origins = new HashMap<>();
    private final Supplier<SetMultimap<Integer, Integer>> sources = Suppliers.memoize(this::sources);

    public Inlets(Catalogue catalogue, String self) {
        this.catalogue = catalogue;
        for (Mapping mapping : catalogue.network().mappings()) {
            if (mapping.target().equals(self)) {
                int sender = Ids.of(mapping.source());
                tables.put(sender, ALIASES);
                for (Head head : Heads.of(mapping, Body.of(mapping, catalogue), catalogue, Inventor.Key::term)) {
                    tables.put(sender, head.relation().id());
                    inlets.put(Ids.of(mapping), Inlet.of(sender, head));
                    if (head.terms().values().stream().anyMatch(Inlets::mayName)) {
                        naming.put(sender, Ids.of(mapping));
                    }
                }
            }
        }
    }

    public boolean writes(int sender, int table) {
        return tables.containsEntry(sender, table);
    }

    public Set<Integer> tables(int sender) {
        return tables.get(sender);
    }

    public boolean relays(int sender, int origin) {
        return origin == sender || origins(sender).contains(origin);
    }

    public Set<Integer> origins(int sender) {
        return origins.computeIfAbsent(
                sender,
                _ -> ImmutableSet.copyOf(
                        Traverser.<Integer>forGraph(sources.get()::get).breadthFirst(sender)));
    }

    /**
     * Whether a mapping of the sender's can make this cell.
     *
     * @param value null if it could be any
     */
    public boolean makes(int sender, int mapping, int table, List<Value> key, int column, @Nullable Value value) {
        List<Inlet> all = inlets.get(mapping);
        for (int i = 0; i < all.size(); i++) {
            Inlet inlet = all.get(i);
            if (inlet.sender() == sender && inlet.table().id() == table && inlet.makes(key, column, value)) {
                return true;
            }
        }
        return false;
    }

    /** Whether a mapping of the sender's can find that a placeholder which it has made stands for another value. */
    public boolean binds(int sender, int mapping) {
        return naming.containsEntry(sender, mapping);
    }

    private static boolean mayName(Term term) {
        return term.converts()
                && !term.slots().isEmpty()
                && !(term instanceof Term.Invented invented && invented.sort() == Names.Sort.LOOSE);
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
