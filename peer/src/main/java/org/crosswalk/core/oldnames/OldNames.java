package org.crosswalk.core.oldnames;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.ValueException;

/** Names placeholders as the releases up to format 9 did. */
public final class OldNames {
    private record Inventions(Body body, Map<Integer, Formula> formulas) {}

    private final Network network;
    private final Hasher hasher;
    private final Supplier<Echoes> echoes;
    private final IdentityHashMap<Mapping, Inventions> inventions = new IdentityHashMap<>();
    private final Map<String, List<Long>> roles = new HashMap<>();
    /** By table, and by peer and columns. A role is the hash of a long text, and each row needs one. */
    private final IdentityHashMap<Table, Map<List<Object>, Long>> rolesOfCodes = new IdentityHashMap<>();

    private final IdentityHashMap<Table, Map<List<Object>, Formula.Invented>> cells = new IdentityHashMap<>();

    /** @param network the last definition that such a release ran, so that no later edition renames anything */
    public OldNames(Network network, byte[] networkKey) {
        this.network = network;
        hasher = new Hasher(networkKey);
        echoes = Suppliers.memoize(() -> new Echoes(network));
    }

    /** The id of the row that has these UNIQUE values. */
    public Value.Placeholder ofCode(String peer, Table table, List<Integer> columns, List<Value> values) {
        return ofCode(roleOfCodes(peer, table, columns), values);
    }

    /** The same by a {@link #roleOfCodes}. */
    public Value.Placeholder ofCode(long role, List<Value> values) {
        return hasher.name(Hasher.Sort.NAMED, role, values);
    }

    public long roleOfCodes(String peer, Table table, List<Integer> columns) {
        return rolesOfCodes
                .computeIfAbsent(table, _ -> new HashMap<>(2))
                .computeIfAbsent(
                        List.of(peer, columns),
                        _ -> new PeerTable(peer, table).role(table.key().getFirst(), columns));
    }

    /** A row may have been named by any of its UNIQUE rules, and by any table that shares its ids. */
    public List<Value> ofRow(String peer, Table table, Value[] row) {
        return roles
                .computeIfAbsent(new PeerTable(peer, table).name(table.key().getFirst()), this::rolesInFamily)
                .stream()
                .flatMap(role -> table.uniques().stream()
                        .<Value>map(unique -> hasher.name(
                                Hasher.Sort.NAMED,
                                role,
                                unique.stream().map(column -> row[column]).toList())))
                .toList();
    }

    private List<Long> rolesInFamily(String id) {
        Set<String> family = echoes.get().flows().family(id).collect(Collectors.toSet());
        return network.peers().values().stream()
                .flatMap(peer -> peer.tables().values().stream().map(table -> new PeerTable(peer.name(), table)))
                .filter(other -> family.contains(other.name(other.table().key().getFirst())))
                .flatMap(other -> other.table().uniques().stream()
                        .map(unique -> other.role(other.table().key().getFirst(), unique)))
                .toList();
    }

    /** What stands in a NOT NULL column that a mapping leaves out. */
    public Value ofCell(String peer, Table table, int column, List<Value> key) {
        Formula.Invented cell = cells.computeIfAbsent(table, _ -> new HashMap<>(2))
                .computeIfAbsent(
                        List.of(peer, column),
                        _ -> Formula.ofCell(new PeerTable(peer, table), column, List.of(), false));
        return hasher.name(cell.sort(), cell.role(), key);
    }

    /** What a mapping invents for a variable, given the cells of a match by atom and column. NULL if it had no name for it. */
    public Value ofVariable(Mapping mapping, int slot, BiFunction<Integer, Integer, Value> match) {
        Inventions known = inventions.computeIfAbsent(mapping, this::inventionsOf);
        Formula formula = requireNonNull(known.formulas.get(slot));
        Value[] slots = new Value[known.body.size()];
        for (int needed : formula.slots()) {
            Body.Source source = known.body.sources(needed).getFirst();
            slots[needed] = match.apply(source.atom(), source.column());
        }
        try {
            return formula.evaluate(slots, hasher);
        } catch (ValueException _) {
            return Value.NULL;
        }
    }

    private Inventions inventionsOf(Mapping mapping) {
        Body body = new Body(mapping);
        Inventor inventor = new Inventor(mapping, body, key -> echoes.get().rename(key));
        Map<Integer, Formula> found = new HashMap<>();
        for (Mapping.Atom atom : mapping.head()) {
            for (Mapping.Term term : atom.terms()) {
                if (term.value() instanceof Expression.Variable(int slot)) {
                    found.putIfAbsent(slot, inventor.formula(atom, term));
                }
            }
        }
        return new Inventions(body, found);
    }
}
