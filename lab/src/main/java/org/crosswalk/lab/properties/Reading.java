package org.crosswalk.lab.properties;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * What clients read at all peers while the network is at rest. A row's code stands for its surrogate id, also in its children,
 * and the id is one more cell at the row's end. A placeholder reads as NULL.
 *
 * @param actual the same rows as they were read
 * @param holds by peer
 */
record Reading(Map<RowName, List<Value>> rows, Map<RowName, List<Value>> actual, ListMultimap<String, Hold> holds) {
    static Reading of(Cluster cluster, Network network) {
        Map<RowName, List<Value>> rows = new LinkedHashMap<>();
        Map<RowName, List<Value>> actual = new LinkedHashMap<>();
        ListMultimap<String, Hold> holds = ArrayListMultimap.create();
        for (String peer : network.peers().keySet()) {
            Tables tables = cluster.host(peer).tables();
            for (Table table : network.peer(peer).tables().values()) {
                for (List<Value> row : tables.rows(table.name()).values()) {
                    List<Value> plain = plain(tables, table, row);
                    rows.put(RowName.of(peer, table, plain), plain);
                    actual.put(RowName.of(peer, table, plain), row);
                }
            }
            holds.putAll(peer, cluster.host(peer).engine().held(null, Integer.MAX_VALUE));
        }
        return new Reading(rows, actual, holds);
    }

    private static List<Value> plain(Tables tables, Table table, List<Value> row) {
        List<Value> plain = new ArrayList<>(row);
        for (Table.ForeignKey key : table.foreignKeys()) {
            Table parent = requireNonNull(tables.peer().tables().get(key.parent()));
            int column = key.columns().getFirst();
            if (RowName.hasSurrogate(parent) && key.parentColumns().equals(parent.key())) {
                List<Value> parentRow = requireNonNull(tables.rows(key.parent()).get(List.of(row.get(column))));
                plain.set(column, parentRow.get(RowName.codeColumn(parent)));
            }
        }
        if (RowName.hasSurrogate(table)) {
            plain.add(plain.set(0, plain.get(RowName.codeColumn(table))));
        }
        plain.replaceAll(value -> value.isReal() ? value : Value.NULL);
        return plain;
    }

    boolean hasHolds() {
        return !holds.isEmpty();
    }

    int holdsAt(String peer) {
        return holds.get(peer).size();
    }

    /** Whether its peer lists a hold under this row's key. A held row with an id of its own cannot be read, and so may have any code. */
    boolean hasHoldFor(RowName row) {
        return holds.get(row.peer()).stream()
                .filter(hold -> hold.table().name().equals(row.table().name()))
                .anyMatch(hold -> in(row.peer(), row.table().name()).stream()
                        .filter(shown -> hold.key()
                                .equals(Lists.transform(row.table().key(), requireNonNull(actual.get(shown))::get)))
                        .findAny()
                        .map(row::equals)
                        .orElse(RowName.hasSurrogate(row.table())));
    }

    boolean has(RowName row) {
        return rows.containsKey(row);
    }

    Value value(RowName.Cell cell) {
        return requireNonNull(rows.get(cell.row())).get(cell.column());
    }

    List<RowName> in(String peer, String table) {
        return rows.keySet().stream()
                .filter(row -> row.peer().equals(peer) && row.table().name().equals(table))
                .toList();
    }

    /** The row of the parent table that a value in this foreign key means. */
    @Nullable
    RowName parent(String peer, Table.ForeignKey key, Value value) {
        return in(peer, key.parent()).stream()
                .filter(row -> row.key().equals(List.of(value)))
                .findAny()
                .orElse(null);
    }

    /** A row with its children and theirs, as every foreign key here cascades. */
    Set<RowName> withDescendants(RowName top) {
        Set<RowName> all = new LinkedHashSet<>(Set.of(top));
        rows.forEach((row, cells) -> {
            for (Table.ForeignKey key : row.table().foreignKeys()) {
                if (top.equals(parent(row.peer(), key, cells.get(key.columns().getFirst())))) {
                    all.addAll(withDescendants(row));
                }
            }
        });
        return all;
    }

    /** These rows with their parents, whose deletes they would hold. */
    Set<RowName> withAncestors(Set<RowName> children) {
        return rows.keySet().stream()
                .filter(row -> !Collections.disjoint(withDescendants(row), children))
                .collect(toSet());
    }

    Reading without(Set<RowName> gone) {
        Map<RowName, List<Value>> left = new LinkedHashMap<>(rows);
        left.keySet().removeAll(gone);
        return new Reading(left, actual, holds);
    }
}
