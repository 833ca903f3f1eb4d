package org.crosswalk.model.rights;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Right;
import org.crosswalk.model.network.Table;
import org.jspecify.annotations.Nullable;

/** What a limited laptop knows of its rows. In any other cell it shows a NULL or a default, whatever its campus has. */
public final class SentCells {
    private SentCells() {}

    /** The right to read just that, with all rows and columns named. Null if this peer lacks nothing. */
    public static @Nullable Rights of(Network network, Peer peer) {
        if (!(peer.trust().may() instanceof Map<String, List<Right>> may)
                || peer.tables().values().stream()
                        .allMatch(table -> leftOut(network, peer.name(), table).isEmpty())) {
            return null;
        }
        List<TableRights> tables = new ArrayList<>();
        for (Table table : peer.tables().values()) {
            Set<Integer> all = Set.copyOf(table.keptColumns());
            Set<Integer> ofEachRow = Sets.difference(all, leftOut(network, peer.name(), table));
            List<Right> sent = new ArrayList<>(
                    List.of(new Right(false, all, Right.NEVER), new Right(false, ofEachRow, Right.ALWAYS)));
            for (Right right : may.getOrDefault(table.name(), List.of())) {
                Set<Integer> columns = new HashSet<>(ofEachRow);
                columns.addAll(right.columns());
                columns.addAll(right.condition().slots());
                sent.add(new Right(false, columns, right.condition()));
            }
            tables.add(new TableRights(table, sent));
        }
        return new Rights(peer.name(), tables);
    }

    /** The columns that some mapping to a laptop's table does not give. */
    public static Set<Integer> leftOut(Network network, String laptop, Table table) {
        Set<Integer> columns = new HashSet<>();
        for (Mapping mapping : network.mappingsOf(laptop)) {
            for (Mapping.Atom head : mapping.head()) {
                if (mapping.target().equals(laptop) && head.table().name().equals(table.name())) {
                    table.keptColumns().stream()
                            .filter(column -> head.terms().stream().noneMatch(term -> term.column() == column))
                            .forEach(columns::add);
                }
            }
        }
        return columns;
    }
}
