package org.crosswalk.sql.layout;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.network.Peer;
import org.crosswalk.network.Table;
import org.crosswalk.sql.syntax.SqlText;

/**
 * The copy's schema. Columns are named by position and have no type, so SQLite converts nothing. The engine enforces
 * the constraints, so only primary keys are declared.
 */
public final class Layout {
    /** Raised whenever this class or {@link Cells} changes what is stored. */
    private static final int VERSION = 1;

    private Layout() {}

    /** Two copies can stand in for each other exactly if this is the same. */
    public static String fingerprint(Peer peer) {
        StringBuilder text = new StringBuilder().append(VERSION);
        for (Table table : peer.tables().values()) {
            text.append(createTable(table)).append(createIndexes(table));
            for (Table.Column column : table.columns()) {
                text.append(column.name()).append(' ').append(column.type().kind());
            }
        }
        return text.toString();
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
        return "CREATE TABLE " + name(table) + " (" + columns(table.columns().size()) + ", PRIMARY KEY ("
                + columns(table.key()) + ")) WITHOUT ROWID";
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
        return "REPLACE INTO " + name(table) + " VALUES (?"
                + ",?".repeat(table.columns().size() - 1) + ")";
    }

    public static String remove(Table table) {
        return "DELETE FROM " + name(table) + " WHERE (" + columns(table.key()) + ") = (?"
                + ",?".repeat(table.key().size() - 1) + ")";
    }

    private static String columns(List<Integer> positions) {
        return positions.stream().map(Layout::column).collect(joining(","));
    }
}
