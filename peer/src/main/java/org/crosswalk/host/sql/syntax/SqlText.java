package org.crosswalk.host.sql.syntax;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** Writes names and values into a statement, so that they are read back as they were. */
public final class SqlText {
    private SqlText() {}

    public static String name(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    /** The names of these columns, with commas. */
    public static String columns(Table table, List<Integer> positions) {
        return positions.stream()
                .map(position -> name(table.columns().get(position).name()))
                .collect(joining(", "));
    }

    public static String columns(Table table) {
        return columns(table, IntStream.range(0, table.columns().size()).boxed().toList());
    }

    /** The values in parentheses. */
    public static String row(List<Value> values) {
        return values.stream().map(SqlText::literal).collect(joining(", ", "(", ")"));
    }

    public static String literal(Value value) {
        String plain = Values.plain(value);
        return switch (value) {
            case Value.Text _ -> "'" + plain.replace("'", "''") + "'";
            case Value.Real _ -> plain + "e0";
            case Value.Date _ -> "DATE '" + plain + "'";
            case Value.Timestamp _ -> "TIMESTAMP '" + plain + "'";
            case Value.Placeholder _ -> "PLACEHOLDER '" + plain + "'";
            default -> plain;
        };
    }
}
