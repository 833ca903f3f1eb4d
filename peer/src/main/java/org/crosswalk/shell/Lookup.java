package org.crosswalk.shell;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.crosswalk.client.RemoteTables;
import org.crosswalk.network.Table;
import org.crosswalk.sql.syntax.SqlText;
import org.crosswalk.sql.syntax.StatementException;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;

/** Finds the rows that a user means by some of their values, typed as plain text. */
public final class Lookup {
    private Lookup() {}

    /** A whole key stands for itself, whether or not its row shows. A placeholder is typed as ? and all its digits. */
    public static List<List<Value>> keys(RemoteTables remote, Table table, Map<String, String> typed, int limit)
            throws IOException {
        List<Integer> columns = Writes.positions(table, List.copyOf(typed.keySet()));
        Map<Integer, Value> cells = Writes.cells(
                table, columns, typed.values().stream().map(Lookup::value).toList());
        if (cells.keySet().equals(new HashSet<>(table.key()))) {
            return List.of(table.key().stream().map(cells::get).toList());
        }
        String key = SqlText.columns(table, table.key());
        List<List<Value>> keys = new ArrayList<>();
        for (List<Value> found : remote.query("SELECT " + key + " FROM " + SqlText.name(table.name()) + " WHERE ("
                        + SqlText.columns(table, columns) + ") = " + SqlText.row(List.copyOf(cells.values()))
                        + " ORDER BY " + key + " LIMIT " + limit)
                .rows()) {
            keys.add(List.copyOf(Writes.cells(table, table.key(), found).values()));
        }
        return keys;
    }

    private static Value value(String text) {
        if (text.matches("\\?\\p{XDigit}{8}")) {
            throw new StatementException(text + " is only the start of a placeholder; leave its column out");
        }
        return text.matches("\\?\\p{XDigit}{32}") ? Values.placeholder(text.substring(1)) : new Value.Text(text);
    }
}
