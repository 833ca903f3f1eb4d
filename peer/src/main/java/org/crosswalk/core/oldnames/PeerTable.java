package org.crosswalk.core.oldnames;

import java.util.List;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;

/** One table at one peer. */
record PeerTable(String peer, Table table) {
    String name() {
        return peer + "." + table.name();
    }

    String name(int column) {
        return name() + "." + table.columns().get(column).name();
    }

    boolean isId(int column) {
        return table.key().equals(List.of(column));
    }

    Type type(int column) {
        return table.columns().get(column).type();
    }

    long role(int column) {
        return OldIds.role(name(column));
    }

    /** That of an id which is named by other columns of its row. */
    long role(int id, List<Integer> columns) {
        return OldIds.role(name(id) + columns.stream().map(this::name).toList());
    }
}
