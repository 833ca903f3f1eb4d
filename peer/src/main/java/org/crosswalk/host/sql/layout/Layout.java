package org.crosswalk.host.sql.layout;

import static java.util.stream.Collectors.joining;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.host.sql.syntax.SqlText;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/**
 * The copy's schema. Columns are named by position and have no type, so SQLite converts nothing. The engine enforces
 * the constraints, so only primary keys are declared.
 */
public final class Layout {
    /** Raised whenever this class or {@link Cells} changes what is stored. */
    private static final int VERSION = 1;

    private Layout() {}

    /** One line for each table. A new column only lengthens its line. */
    public static String fingerprint(Peer peer) {
        StringBuilder text = new StringBuilder();
        for (Table table : peer.tables().values()) {
            text.append(VERSION).append(quoted(table.name())).append(table.key());
            table.columns()
                    .forEach(column -> text.append(quoted(column.name()))
                            .append(column.type().kind())
                            .append(','));
            text.append('\n');
        }
        return text.toString();
    }

    /** Whether a copy with this fingerprint lacks nothing but tables, last columns and indexes. */
    public static boolean canGrowInto(String fingerprint, Peer peer) {
        List<String> wanted = fingerprint(peer).lines().toList();
        return fingerprint.lines().allMatch(old -> wanted.stream().anyMatch(line -> line.startsWith(old)));
    }

    private static String quoted(String name) {
        return " " + URLEncoder.encode(name, StandardCharsets.UTF_8) + " ";
    }

    public static String addColumn(Table table, int position) {
        return "ALTER TABLE " + name(table) + " ADD " + column(position) + " DEFAULT "
                + constant(table.columns().get(position).defaultValue());
    }

    /** SQLite computes nothing but casts for the rows that are there, and would make a whole number of 1.0. */
    private static String constant(Value value) {
        return switch (Cells.encode(value)) {
            case String text ->
                "(CAST(x'" + HexFormat.of().formatHex(text.getBytes(StandardCharsets.UTF_8)) + "' AS TEXT))";
            case Double number -> "(CAST('" + number + "' AS REAL))";
            case null, default -> Cells.literal(value);
        };
    }

    public static String name(Table table) {
        return SqlText.name("table " + table.name());
    }

    public static String column(int position) {
        return "c" + position;
    }

    /** The names of the first so many columns, with commas. */
    public static String columns(int count) {
        return columns(IntStream.range(0, count).boxed().toList());
    }

    public static String createTable(Table table) {
        return create(
                name(table), IntStream.range(0, table.columns().size()).boxed().toList(), table.key());
    }

    /**
     * Makes the table's name stand for its rows less the {@link #hide hidden} ones, and the {@link #putPending pending}
     * ones. SQLite looks for a name among the temporary ones first.
     */
    public static List<String> createOverlay(Table table) {
        String sameKey = table.key().stream()
                .map(position -> "h." + column(position) + " = t." + column(position))
                .collect(joining(" AND "));
        return List.of(
                create(hidden(table), table.key(), table.key()),
                create(
                        pending(table),
                        IntStream.range(0, table.columns().size()).boxed().toList(),
                        table.key()),
                "CREATE TEMP VIEW " + name(table) + " AS SELECT * FROM main." + name(table)
                        + " t WHERE NOT EXISTS (SELECT 1 FROM " + hidden(table) + " h WHERE " + sameKey
                        + ") UNION ALL SELECT * FROM " + pending(table));
    }

    /** One for each declared index, UNIQUE and foreign key, unless the key or a longer index starts with it. */
    public static List<String> createIndexes(Table table) {
        List<List<Integer>> wanted = Stream.of(
                        table.uniques().stream(),
                        table.indexes().stream(),
                        table.foreignKeys().stream().map(Table.ForeignKey::columns))
                .flatMap(indexes -> indexes)
                .sorted((a, b) -> b.size() - a.size())
                .toList();
        List<List<Integer>> present = new ArrayList<>(List.of(table.key()));
        List<String> statements = new ArrayList<>();
        for (List<Integer> index : wanted) {
            if (present.stream().noneMatch(other -> Collections.indexOfSubList(other, index) == 0)) {
                String name = SqlText.name("index " + present.size() + " " + table.name());
                statements.add("CREATE INDEX " + name + " ON " + name(table) + " (" + columns(index) + ")");
                present.add(index);
            }
        }
        return statements;
    }

    public static String put(Table table) {
        return replace(name(table), table.columns().size());
    }

    public static String putPending(Table table) {
        return replace(pending(table), table.columns().size());
    }

    public static String isPending(Table table) {
        return "(%s) IN (SELECT %<s FROM %s)".formatted(columns(table.key()), pending(table));
    }

    public static String hide(Table table) {
        return replace(hidden(table), table.key().size());
    }

    public static String remove(Table table) {
        return "DELETE FROM " + name(table) + " WHERE (" + columns(table.key()) + ") = (?"
                + ",?".repeat(table.key().size() - 1) + ")";
    }

    private static String pending(Table table) {
        return "temp." + SqlText.name("pending " + table.name());
    }

    private static String hidden(Table table) {
        return "temp." + SqlText.name("hidden " + table.name());
    }

    private static String create(String name, List<Integer> columns, List<Integer> key) {
        return "CREATE TABLE " + name + " (" + columns(columns) + ", PRIMARY KEY (" + columns(key) + ")) WITHOUT ROWID";
    }

    private static String replace(String name, int columns) {
        return "REPLACE INTO " + name + " VALUES (?" + ",?".repeat(columns - 1) + ")";
    }

    private static String columns(List<Integer> positions) {
        return positions.stream().map(Layout::column).collect(joining(","));
    }
}
