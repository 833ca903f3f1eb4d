package org.crosswalk.sheet;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.client.Answer;
import org.crosswalk.client.ApiException;
import org.crosswalk.client.RemoteTables;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Edit;
import org.crosswalk.shell.Writes;
import org.crosswalk.sql.syntax.SqlText;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The edits that make a table show a batch of rows. A value that is sent counts as entered, and would replace the one that it
 * was derived from. So a cell that the peer shows already is left out, unless a foreign key's action may change it first.
 */
final class Upserts {
    private static final int KEYS_OF_A_QUERY = 1000;
    private static final Pattern DIGITS = Pattern.compile("[0-9]{1,100}");

    final List<Edit> edits = new ArrayList<>();
    int unchangedRows;

    private final RemoteTables remote;
    private final CheckedSheet sheet;
    private final Table table;

    /** The old values of the UNIQUE columns that the batch changes. */
    private final SetMultimap<Integer, Value> replaced = HashMultimap.create();

    Upserts(RemoteTables remote, CheckedSheet sheet, Collection<Map<Integer, Value>> rows) throws IOException {
        this.remote = remote;
        this.sheet = sheet;
        table = sheet.table;
        Map<List<Value>, Map<Integer, Value>> shown = new HashMap<>();
        for (List<Map<Integer, Value>> part : Lists.partition(List.copyOf(rows), KEYS_OF_A_QUERY)) {
            shown.putAll(shown(part));
        }
        List<Map<Integer, Value>> current = new ArrayList<>();
        for (Map<Integer, Value> cells : rows) {
            List<Value> key = sheet.key(cells);
            current.add(
                    shown.containsKey(key) || key.stream().noneMatch(Value.Placeholder.class::isInstance)
                            ? cells
                            : followed(cells, shown));
        }
        requireOneLineEach(
                current.stream().map(sheet::key).filter(shown::containsKey).toList());
        current.forEach(cells -> noteReplaced(cells, shown.getOrDefault(sheet.key(cells), Map.of())));
        current.forEach(cells -> add(cells, shown.getOrDefault(sheet.key(cells), Map.of())));
    }

    /** A row of the file under the key that its placeholders stand for by now. What shows there is added to {@code shown}. */
    private Map<Integer, Value> followed(Map<Integer, Value> cells, Map<List<Value>, Map<Integer, Value>> shown)
            throws IOException {
        JsonNode row = remote.why(table, sheet.key(cells)).path("row");
        if (!row.isObject()) {
            return cells;
        }
        List<Integer> columns =
                IntStream.range(0, table.columns().size()).boxed().toList();
        Map<Integer, Value> there = Writes.cells(
                table,
                columns,
                table.columns().stream()
                        .map(column -> Answer.value(row.path(column.name())))
                        .toList());
        shown.put(sheet.key(there), there);
        Map<Integer, Value> moved = new HashMap<>(cells);
        table.key().forEach(column -> moved.put(column, there.get(column)));
        return moved;
    }

    private void requireOneLineEach(List<List<Value>> keys) {
        Set<List<Value>> seen = new HashSet<>();
        for (List<Value> key : keys) {
            if (!seen.add(key)) {
                throw new SheetException("two lines are for " + table.describe(table.key(), key)
                        + ", since a placeholder in one has been replaced; take one out");
            }
        }
    }

    private void noteReplaced(Map<Integer, Value> cells, Map<Integer, Value> shown) {
        table.uniques().stream()
                .flatMap(List::stream)
                .filter(column ->
                        cells.containsKey(column) && !cells.get(column).equals(shown.get(column)))
                .filter(column -> !shown.getOrDefault(column, Value.NULL).equals(Value.NULL))
                .forEach(column -> replaced.put(column, shown.get(column)));
    }

    /** Whether the batch replaces this value of a column, by itself or through a chain of actions. */
    private boolean isReplaced(Table in, int column, @Nullable Value value, Set<Table.ForeignKey> followed) {
        return (in.name().equals(table.name()) && replaced.containsEntry(column, value))
                || in.foreignKeys().stream().anyMatch(key -> acts(key, column, value, followed));
    }

    private boolean acts(Table.ForeignKey key, int column, @Nullable Value value, Set<Table.ForeignKey> followed) {
        int place = key.columns().indexOf(column);
        return place >= 0
                && key.onUpdate() != Table.Action.NO_ACTION
                && !followed.contains(key)
                && isReplaced(
                        requireNonNull(remote.peer().tables().get(key.parent())),
                        key.parentColumns().get(place),
                        value,
                        Sets.union(followed, Set.of(key)));
    }

    private void add(Map<Integer, Value> cells, Map<Integer, Value> shown) {
        cells.forEach((column, value) -> requireNoLostDigits(column, value, shown));
        List<Integer> acted = table.foreignKeys().stream()
                .filter(key ->
                        key.columns().stream().anyMatch(column -> acts(key, column, shown.get(column), Set.of())))
                .map(Table.ForeignKey::columns)
                .flatMap(List::stream)
                .toList();
        // An action may also move the row to another key.
        if (shown.isEmpty() || acted.stream().anyMatch(table.key()::contains)) {
            edits.add(new Edit.Upsert(table, cells));
            return;
        }
        Map<Integer, Value> sent = new HashMap<>(cells);
        sent.entrySet()
                .removeIf(cell ->
                        !acted.contains(cell.getKey()) && cell.getValue().equals(shown.get(cell.getKey())));
        if (sent.isEmpty()) {
            unchangedRows++;
            return;
        }
        table.key().forEach(column -> sent.put(column, shown.get(column)));
        // Were the row gone by then, these cells alone would make a new one.
        edits.add(new Edit.Expect(table, sheet.key(cells), Map.of()));
        edits.add(new Edit.Upsert(table, sent));
    }

    /** A spreadsheet takes a text of digits for a number, and keeps neither its leading zeros nor more than 15 digits. */
    private void requireNoLostDigits(int column, Value given, Map<Integer, Value> shown) {
        if (given instanceof Value.Text(String text)
                && shown.get(column) instanceof Value.Text(String old)
                && !text.equals(old)
                && DIGITS.matcher(old).matches()
                && Stream.of(RoundingMode.DOWN, RoundingMode.HALF_UP)
                        .map(mode -> new BigDecimal(old, new MathContext(15, mode)).toPlainString())
                        .anyMatch(text::equals)) {
            throw new SheetException(
                    "%s: '%s' is what a spreadsheet makes of the '%s' in %s; open the column as text, or leave it out with --ignore. If it is meant, change it with SQL"
                            .formatted(
                                    table.columns().get(column).name(),
                                    text,
                                    old,
                                    table.describe(table.key(), sheet.key(shown))));
        }
    }

    /** By their keys. Long texts may make a query or its answer too large, and then it is asked in halves. */
    private Map<List<Value>, Map<Integer, Value>> shown(List<Map<Integer, Value>> rows) throws IOException {
        List<Integer> columns = Stream.concat(
                        table.key().stream(), rows.stream().flatMap(row -> row.keySet().stream()))
                .distinct()
                .toList();
        String query = "SELECT " + SqlText.columns(table, columns) + " FROM " + SqlText.name(table.name()) + " WHERE ("
                + SqlText.columns(table, table.key()) + ") IN "
                + rows.stream().map(row -> SqlText.row(sheet.key(row))).collect(joining(", ", "(", ")"));
        Map<List<Value>, Map<Integer, Value>> shown = new HashMap<>();
        try {
            for (List<Value> row : remote.query(query).rows()) {
                Map<Integer, Value> cells = Writes.cells(table, columns, row);
                shown.put(sheet.key(cells), cells);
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
