package org.crosswalk.tools.shell;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.crosswalk.host.client.Answer;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.sql.syntax.SqlText;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.jspecify.annotations.Nullable;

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

    private final Table table;
    private final Map<Integer, Value> cells;

    /** The first digits of placeholders. */
    private final Map<Integer, String> starts;

    private Lookup(Table table, Map<Integer, Value> cells, Map<Integer, String> starts) {
        this.table = table;
        this.cells = cells;
        this.starts = starts;
    }

    public static Lookup of(Table table, Map<String, String> typed) {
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
        return new Lookup(table, cells, starts);
    }

    /** A whole key stands for itself, whether or not its row shows. The first digits of a placeholder find rows that show. */
    public static List<List<Value>> keys(RemoteTables remote, Table table, Map<String, String> typed, int limit)
            throws IOException {
        Lookup lookup = of(table, typed);
        return lookup.wholeKey() instanceof List<Value> key && key.size() == typed.size()
                ? List.of(key)
                : lookup.search(remote, limit);
    }

    /** Null unless the values include one. */
    public @Nullable List<Value> wholeKey() {
        return cells.keySet().containsAll(table.key())
                ? table.key().stream().map(cells::get).toList()
                : null;
    }

    /** Whether a row of one of the peer's answers has the values. */
    public boolean matches(JsonNode row) {
        IntFunction<Value> at = column -> table.columns()
                .get(column)
                .type()
                .fitOrKeep(Answer.value(row.path(table.columns().get(column).name())));
        return cells.entrySet().stream()
                        .allMatch(cell -> at.apply(cell.getKey()).equals(cell.getValue()))
                && hasStarts(at);
    }

    private boolean hasStarts(IntFunction<Value> row) {
        return starts.entrySet().stream()
                .allMatch(start -> row.apply(start.getKey()) instanceof Value.Placeholder unknown
                        && Values.hex(unknown).startsWith(start.getValue()));
    }

    /** SQL cannot look into a placeholder, so its first digits are compared here. */
    private List<List<Value>> search(RemoteTables remote, int limit) throws IOException {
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
                if (hasStarts(column -> found.get(read.indexOf(column)))) {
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
