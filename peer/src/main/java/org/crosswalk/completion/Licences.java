package org.crosswalk.completion;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.crosswalk.exchange.Advert;
import org.crosswalk.exchange.Entry;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Peer;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Value;

/** Checks a neighbour's advert against the mappings that it names as its route. */
final class Licences {
    /** What a route that ends at this peer allows. A placeholder parent has a placeholder in its key, except in the tables of {@code anyKey}:
     * grandparents, and those that are referred to by more than their key. */
    private record Licence(IntPredicate origins, int sender, Mapping last, Set<String> parents, Set<String> anyKey) {}

    private static final Licence NONE = new Licence(
            _ -> false, 0, new Mapping("", "", "", List.of(), List.of(), List.of(), List.of()), Set.of(), Set.of());
    private static final int MAX_REMEMBERED = 4_096;

    private final Catalogue catalogue;
    private final Peer self;
    private final Map<List<Integer>, Licence> routes = new HashMap<>();

    Licences(Catalogue catalogue, String self) {
        this.catalogue = catalogue;
        this.self = catalogue.network().peer(self);
    }

    /** Whether the route leads from the entry's origin by way of the sender, and its last mapping can give this cell. */
    boolean allow(int sender, Advert advert, Table table, List<Value> key) {
        if (routes.size() > MAX_REMEMBERED) {
            routes.clear();
        }
        Licence licence = routes.computeIfAbsent(advert.route(), this::of);
        Entry entry = advert.entry();
        if (licence.sender() != sender || !mayComeFrom(licence, entry)) {
            return false;
        }
        for (Mapping.Atom atom : licence.last().head()) {
            if (atom.table().name().equals(table.name()) && gives(atom, key, entry)) {
                return true;
            }
        }
        // A mapping also makes the placeholder parents of its rows.
        return licence.anyKey().contains(table.name())
                || (licence.parents().contains(table.name()) && key.stream().anyMatch(value -> !value.isReal()));
    }

    /**
     * A value that has taken a placeholder's place goes on by the placeholder's route, in the name of whoever gave it. Exchange drops
     * what comes from an origin that does not feed the sender at all.
     */
    private static boolean mayComeFrom(Licence licence, Entry entry) {
        return entry.conversions() > 0 || licence.origins().test(entry.source().origin());
    }

    private static boolean gives(Mapping.Atom atom, List<Value> key, Entry entry) {
        Table table = atom.table();
        for (int i = 0; i < key.size(); i++) {
            if (!gives(atom, table.key().get(i), key.get(i))) {
                return false;
            }
        }
        return entry.column() == Relation.EXISTS
                || entry.kind() == Entry.Kind.FAILED
                || gives(atom, entry.column(), entry.value());
    }

    private static boolean gives(Mapping.Atom atom, int position, Value value) {
        Table.Column column = atom.table().columns().get(position);
        for (Mapping.Term term : atom.terms()) {
            if (term.column() == position) {
                return !(term.value() instanceof Expression.Literal(Value constant))
                        || !value.isReal()
                        || value.equals(column.type().fitOrKeep(constant));
            }
        }
        return !value.isReal() || value.equals(column.defaultValue());
    }

    private Licence of(List<Integer> route) {
        // What came by a mapping that is gone travels on until it is withdrawn, so only the rest of its route can be
        // checked.
        List<Mapping> mappings = route.reversed().stream()
                .takeWhile(catalogue::hasMapping)
                .map(catalogue::mapping)
                .toList()
                .reversed();
        for (int i = 0; i < mappings.size(); i++) {
            String next = i + 1 < mappings.size() ? mappings.get(i + 1).source() : self.name();
            if (!mappings.get(i).target().equals(next)) {
                return NONE;
            }
        }
        if (mappings.isEmpty()) {
            return NONE;
        }
        Mapping last = mappings.getLast();
        Set<String> parents = new HashSet<>();
        Set<String> anyKey = new HashSet<>();
        for (Mapping.Atom atom : last.head()) {
            for (Table.ForeignKey key : atom.table().foreignKeys()) {
                parents.add(key.parent());
                List<Integer> parentKey =
                        catalogue.relation(self.name(), key.parent()).table().key();
                if (!key.parentColumns().equals(parentKey)
                        && key.parentColumns().containsAll(parentKey)) {
                    anyKey.add(key.parent());
                }
            }
        }
        parents.forEach(parent -> addParents(parent, anyKey));
        int first = Ids.of(mappings.getFirst().source());
        return new Licence(
                origin -> origin == first || mappings.size() < route.size(),
                Ids.of(last.source()),
                last,
                parents,
                anyKey);
    }

    private void addParents(String table, Set<String> parents) {
        for (Table.ForeignKey key :
                catalogue.relation(self.name(), table).table().foreignKeys()) {
            if (parents.add(key.parent())) {
                addParents(key.parent(), parents);
            }
        }
    }
}
