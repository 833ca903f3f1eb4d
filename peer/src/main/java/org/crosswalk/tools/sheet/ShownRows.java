package org.crosswalk.tools.sheet;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.sql.syntax.SqlText;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.tools.shell.Writes;

/** Asks the peer what it shows under the values that a sheet's rows have in the columns {@code by}. */
record ShownRows(RemoteTables remote, CheckedSheet sheet, List<Integer> by) {
    private static final int KEYS_OF_A_QUERY = 1000;

    /** By those values, with the columns that the given rows have, and all of a foreign key in which they have a placeholder. */
    Map<List<Value>, Map<Integer, Value>> of(Collection<Map<Integer, Value>> rows) throws IOException {
        Map<List<Value>, Map<Integer, Value>> shown = new HashMap<>();
        for (List<Map<Integer, Value>> part : Iterables.partition(rows, KEYS_OF_A_QUERY)) {
            shown.putAll(shown(part));
        }
        return shown;
    }

    static boolean namesPlaceholder(Table.ForeignKey key, Map<Integer, Value> cells) {
        return key.columns().stream().anyMatch(column -> cells.get(column) instanceof Value.Placeholder);
    }

    /** Long texts may make a query or its answer too large, and then it is asked in halves. */
    private Map<List<Value>, Map<Integer, Value>> shown(List<Map<Integer, Value>> rows) throws IOException {
        Table table = sheet.table;
        Stream<Integer> ofUnknownParents = table.foreignKeys().stream()
                .filter(key -> rows.stream().anyMatch(row -> namesPlaceholder(key, row)))
                .flatMap(key -> key.columns().stream());
        List<Integer> columns = Streams.concat(
                        by.stream(),
                        remote.table(table.name()).key().stream(),
                        rows.stream().flatMap(row -> row.keySet().stream()),
                        ofUnknownParents)
                .distinct()
                .toList();
        String query = "SELECT " + SqlText.columns(table, columns) + " FROM " + SqlText.name(table.name()) + " WHERE ("
                + SqlText.columns(table, by) + ") IN "
                + rows.stream().map(row -> SqlText.row(sheet.values(by, row))).collect(joining(", ", "(", ")"));
        Map<List<Value>, Map<Integer, Value>> shown = new HashMap<>();
        try {
            for (List<Value> row : remote.query(query).rows()) {
                Map<Integer, Value> cells = Writes.cells(table, columns, row);
                shown.put(sheet.values(by, cells), cells);
            }
        } catch (ApiException e) {
            if (rows.size() == 1 || !(e.status() == 413 || e.code().equals("bad_query"))) {
                throw e;
            }
            shown.putAll(shown(rows.subList(0, rows.size() / 2)));
            shown.putAll(shown(rows.subList(rows.size() / 2, rows.size())));
        }
        return shown;
    }
}
