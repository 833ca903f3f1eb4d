package org.crosswalk.shell;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import org.antlr.v4.runtime.tree.ParseTree;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Edit;
import org.crosswalk.sql.syntax.SqlText;
import org.crosswalk.sql.syntax.Syntax;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The edits of a transaction that the peer has not been sent yet. A later statement sees them all the same, because its
 * query is given a WITH that lays them over the tables.
 */
final class Pending {
    private final List<Edit> edits = new ArrayList<>();

    /** By key; a removed row is null. */
    private final Map<Table, Map<List<Value>, @Nullable List<Value>>> rows = new LinkedHashMap<>();

    /** One edit, with the row that it leaves, if any. */
    record Change(Edit edit, List<Value> oldKey, @Nullable List<Value> row) {}

    static List<Value> key(Table table, List<Value> row) {
        return table.key().stream().map(row::get).toList();
    }

    /** Takes the changes of one statement. Rows go before any comes, since one may take the key of another. */
    void add(Table table, List<Change> changes) {
        for (Change change : changes) {
            edits.add(change.edit());
            rows.computeIfAbsent(table, _ -> new LinkedHashMap<>()).put(change.oldKey(), null);
        }
        for (Change change : changes) {
            if (change.row() != null) {
                Objects.requireNonNull(rows.get(table)).put(key(table, change.row()), change.row());
            }
        }
    }

    List<Edit> edits() {
        return edits;
    }

    /** The query, made to see the pending rows of the tables that its statement names. */
    String overlaid(String query, ParseTree statement) {
        StringJoiner with = new StringJoiner(", ", "WITH ", " (" + query + ")").setEmptyValue(query);
        rows.forEach((table, changed) -> {
            if (Syntax.mentions(statement, table.name())) {
                with.add(overlay(table, changed));
            }
        });
        return with.toString();
    }

    private static String overlay(Table table, Map<List<Value>, @Nullable List<Value>> changed) {
        String name = SqlText.name(table.name());
        String keys = changed.keySet().stream().map(SqlText::row).collect(joining(", "));
        String present = changed.values().stream()
                .filter(Objects::nonNull)
                .map(SqlText::row)
                .collect(joining(", "));
        return name + " AS (SELECT * FROM " + name + " WHERE (" + SqlText.columns(table, table.key()) + ") NOT IN ("
                + keys + ")" + (present.isEmpty() ? "" : " UNION ALL VALUES " + present) + ")";
    }
}
