package org.crosswalk.tools.sheet;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.host.client.Answer;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.csv.Guard;
import org.crosswalk.host.csv.SheetException;
import org.crosswalk.host.sql.syntax.SqlText;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.crosswalk.tools.shell.Writes;

/** Refuses a sheet with a key or a UNIQUE value that looks new and may not be, which only the peer can tell. It comes before the first batch. */
final class KeyCheck {
    private static final int TEXTS_OF_A_QUERY = 50_000;

    private final RemoteTables remote;
    private final CheckedSheet sheet;
    private final Table table;
    private final List<Integer> columns;
    private final Map<List<Value>, Long> lines = new LinkedHashMap<>();

    private KeyCheck(RemoteTables remote, CheckedSheet sheet, List<Integer> columns) {
        this.remote = remote;
        this.sheet = sheet;
        this.columns = columns;
        table = sheet.table;
    }

    static boolean isDoubtful(Value partOfKey) {
        return partOfKey instanceof Value.Placeholder || mayBeSpoilt(partOfKey);
    }

    static boolean mayBeSpoilt(Value value) {
        return SpoiltDigits.mayBe(value) || !unguarded(value).equals(value);
    }

    /** An apostrophe before letters may be a spreadsheet's, or belong to a name such as 't Hooft. */
    static Value unguarded(Value value) {
        return value instanceof Value.Text(String text) ? new Value.Text(Guard.withoutApostrophe(text)) : value;
    }

    static void run(RemoteTables remote, CheckedSheet sheet) throws IOException {
        for (List<Integer> columns : sheet.doubtfulKeys) {
            KeyCheck check = new KeyCheck(remote, sheet, columns);
            sheet.forEach((line, cells) -> check.lines.put(sheet.values(columns, cells), line));
            check.lines.keySet().removeIf(key -> key.contains(Value.NULL));
            if (!check.lines.isEmpty()) {
                check.requireNoLostDigits();
            }
            if (columns.equals(remote.table(sheet.table.name()).key())) {
                check.requireOneLineEach();
            }
        }
    }

    /** A new key is refused if a spreadsheet makes it of one that the table has and the file lacks. */
    private void requireNoLostDigits() throws IOException {
        List<SetMultimap<Value, Value>> originals = new ArrayList<>();
        for (int column : columns) {
            originals.add(originals(column));
        }
        Set<List<Value>> leftOut = sheet.keysLeftOut();
        Map<List<Value>, List<Value>> spoilt = new LinkedHashMap<>();
        for (List<Value> key : lines.keySet()) {
            List<Set<Value>> readings = new ArrayList<>();
            for (int i = 0; i < key.size(); i++) {
                readings.add(Sets.union(
                        ImmutableSet.of(key.get(i), unguarded(key.get(i))),
                        originals.get(i).get(key.get(i))));
            }
            Sets.cartesianProduct(readings).stream()
                    .filter(original -> !lines.containsKey(original) && !leftOut.contains(original))
                    .forEach(original -> spoilt.putIfAbsent(List.copyOf(original), key));
        }
        spoilt.keySet().retainAll(shown(spoilt.keySet()));
        Set<List<Value>> shown = shown(spoilt.values());
        spoilt.forEach((original, key) -> {
            if (!shown.contains(key)) {
                throw new SheetException(
                        requireNonNull(lines.get(key)),
                        "the key %s is what a spreadsheet makes of that of %s; %s. If another row is meant, add it with SQL"
                                .formatted(
                                        SqlText.row(key),
                                        table.describe(columns, original),
                                        key.stream()
                                                        .allMatch(part ->
                                                                unguarded(part).equals(part))
                                                ? "open the column as text"
                                                : "take the apostrophe out"));
            }
        });
    }

    /** The texts in a column of the table, by what a spreadsheet makes of them. */
    private SetMultimap<Value, Value> originals(int column) throws IOException {
        SetMultimap<Value, Value> originals = HashMultimap.create();
        String name = SqlText.columns(table, List.of(column));
        List<List<Value>> page = List.of(List.of(new Value.Text("")));
        while (table.columns().get(column).type().kind() == Type.Kind.TEXT && !page.isEmpty()) {
            page = remote.query("SELECT DISTINCT %1$s FROM %2$s WHERE %1$s > %3$s AND %4$s ORDER BY %1$s LIMIT %5$d"
                            .formatted(
                                    name,
                                    SqlText.name(table.name()),
                                    SqlText.row(page.getLast()),
                                    SpoiltDigits.canBefall(name),
                                    TEXTS_OF_A_QUERY))
                    .rows();
            for (Value value : Iterables.concat(page)) {
                if (value instanceof Value.Text(String text)) {
                    SpoiltDigits.of(text).forEach(spoilt -> originals.put(new Value.Text(spoilt), value));
                }
            }
        }
        return originals;
    }

    /** Two keys are one if the placeholders in them have been replaced by the same. */
    private void requireOneLineEach() throws IOException {
        List<List<Value>> unknown = lines.keySet().stream()
                .filter(key -> key.stream().anyMatch(Value.Placeholder.class::isInstance))
                .toList();
        Set<List<Value>> shown = shown(unknown);
        Map<Value, Value> meanings = new HashMap<>();
        for (List<Value> key : Iterables.filter(unknown, key -> !shown.contains(key))) {
            if (key.stream().anyMatch(part -> part instanceof Value.Placeholder && !meanings.containsKey(part))) {
                JsonNode now = remote.why(table, key).path("key");
                cells(now)
                        .forEach((column, value) ->
                                meanings.put(key.get(table.key().indexOf(column)), value));
            }
            List<Value> now =
                    key.stream().map(part -> meanings.getOrDefault(part, part)).toList();
            long line = requireNonNull(lines.get(key));
            Long other = now.equals(key) ? null : lines.putIfAbsent(now, line);
            if (other != null) {
                throw new SheetException(
                        line,
                        "two lines are for %s, this and line %d, since a placeholder has been replaced; take one out"
                                .formatted(table.describe(table.key(), now), other));
            }
        }
    }

    private Map<Integer, Value> cells(JsonNode key) {
        return Writes.cells(
                table,
                table.key(),
                table.key().stream()
                        .map(column -> Answer.value(
                                key.path(table.columns().get(column).name())))
                        .toList());
    }

    private Set<List<Value>> shown(Collection<List<Value>> keys) throws IOException {
        return new ShownRows(remote, sheet, columns)
                .of(keys.stream().map(key -> Writes.cells(table, columns, key)).toList())
                .keySet();
    }
}
