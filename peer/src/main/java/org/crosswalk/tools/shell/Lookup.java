package org.crosswalk.tools.shell;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.sql.syntax.SqlText;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** Finds the rows that a user means by some of their values, typed as plain text. */
public final class Lookup {
    private static final int PAGE_ROWS = 20_000;

    /** A placeholder as a table, an export, a statement or JSON shows it. */
    private static final List<Pattern> PLACEHOLDERS = Stream.of(
                    "\\?(?:placeholder:)?(\\p{XDigit}{8,32})",
                    "placeholder\\s+'?(\\p{XDigit}{32})'?",
                    "\\{\\s*\"placeholder\"\\s*:\\s*\"(\\p{XDigit}{32})\"\\s*}")
            .map(spelling -> Pattern.compile(spelling, Pattern.CASE_INSENSITIVE))
            .toList();

    private Lookup() {}

    /** A whole key stands for itself, whether or not its row shows. The first digits of a placeholder find rows that show. */
    public static List<List<Value>> keys(RemoteTables remote, Table table, Map<String, String> typed, int limit)
            throws IOException {
        List<Integer> columns = Writes.positions(table, List.copyOf(typed.keySet()));
        List<String> texts = List.copyOf(typed.values());
        Map<Integer, Value> cells = new LinkedHashMap<>();
        Map<Integer, String> starts = new LinkedHashMap<>();
        for (int i = 0; i < columns.size(); i++) {
            String digits = digits(texts.get(i));
            if (digits.isEmpty() || digits.length() == 32) {
                Value value = digits.isEmpty() ? new Value.Text(texts.get(i)) : Values.placeholder(digits);
                cells.putAll(Writes.cells(table, List.of(columns.get(i)), List.of(value)));
            } else {
                starts.put(columns.get(i), digits);
            }
        }
        if (starts.isEmpty() && cells.keySet().equals(new HashSet<>(table.key()))) {
            return List.of(table.key().stream().map(cells::get).toList());
        }
        return search(remote, table, cells, starts, limit);
    }

    /** SQL cannot look into a placeholder, so its first digits are compared here. */
    private static List<List<Value>> search(
            RemoteTables remote, Table table, Map<Integer, Value> cells, Map<Integer, String> starts, int limit)
            throws IOException {
        StringJoiner where = new StringJoiner(" AND ", " WHERE ", "");
        cells.forEach((column, value) ->
                where.add(SqlText.columns(table, List.of(column)) + " = " + SqlText.row(List.of(value))));
        starts.keySet().forEach(column -> where.add(SqlText.columns(table, List.of(column)) + " IS PLACEHOLDER"));
        List<Integer> read = Stream.concat(table.key().stream(), starts.keySet().stream())
                .distinct()
                .toList();
        int pageRows = starts.isEmpty() ? limit : PAGE_ROWS;
        String query = "SELECT " + SqlText.columns(table, read) + " FROM " + SqlText.name(table.name()) + where
                + " ORDER BY " + SqlText.columns(table, table.key()) + " LIMIT " + pageRows + " OFFSET ";
        List<List<Value>> keys = new ArrayList<>();
        for (long offset = 0; ; offset += pageRows) {
            List<List<Value>> page = remote.query(query + offset).rows();
            for (List<Value> found : page) {
                Map<Integer, Value> row = Writes.cells(table, read, found);
                if (starts.entrySet().stream()
                        .allMatch(start -> Values.plain(found.get(read.indexOf(start.getKey())))
                                .startsWith(start.getValue()))) {
                    keys.add(table.key().stream().map(row::get).toList());
                }
            }
            if (keys.size() >= limit || page.size() < pageRows) {
                return keys.stream().limit(limit).toList();
            }
        }
    }

    /** None, unless the text spells a placeholder. */
    private static String digits(String text) {
        return PLACEHOLDERS.stream()
                .map(spelling -> spelling.matcher(text))
                .filter(Matcher::matches)
                .map(match -> match.group(1).toLowerCase(Locale.ROOT))
                .findFirst()
                .orElse("");
    }
}
