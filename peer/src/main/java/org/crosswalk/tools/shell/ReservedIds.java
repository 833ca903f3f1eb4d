package org.crosswalk.tools.shell;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;

/** The ids of one statement, which later statements see before the commit. It gets the same ones if it is run again. */
final class ReservedIds {
    private final RemoteTables remote;
    private final Map<Integer, List<Value>> byColumn = new HashMap<>();

    private final Map<List<Object>, Value> times = new HashMap<>();

    ReservedIds(RemoteTables remote) {
        this.remote = remote;
    }

    /** Gives these rows the ids that they lack. */
    void fill(Table table, List<Map<Integer, Value>> rows) throws IOException {
        for (int column : table.generators().keySet()) {
            List<Map<Integer, Value>> lacking = rows.stream()
                    .filter(cells -> table.lackingIds(cells).contains(column))
                    .toList();
            for (int i = 0; i < lacking.size(); i++) {
                lacking.get(i).put(column, get(table, column, i, lacking.size()));
            }
        }
    }

    /** The id for one of so many rows. */
    Value get(Table table, int column, int row, int rows) throws IOException {
        if (table.isByClock(column)) {
            return time(table, column);
        }
        List<Value> ids = byColumn.computeIfAbsent(column, _ -> new ArrayList<>());
        while (ids.size() <= row) {
            ids.addAll(remote.reserveIds(table, column, Math.min(rows - ids.size(), RemoteTables.MAX_IDS)));
        }
        return ids.get(row);
    }

    /** Columns with the same default and type get the same time. */
    private Value time(Table table, int column) throws IOException {
        Type type = table.columns().get(column).type();
        List<Object> sort = List.of(requireNonNull(table.generators().get(column)), type);
        if (!times.containsKey(sort)) {
            times.put(sort, type.fit(remote.reserveIds(table, column, 1).getFirst()));
        }
        return requireNonNull(times.get(sort));
    }
}
