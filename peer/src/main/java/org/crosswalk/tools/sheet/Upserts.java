package org.crosswalk.tools.sheet;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.crosswalk.host.client.Answer;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.csv.SheetException;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.crosswalk.tools.shell.Writes;
import org.jspecify.annotations.Nullable;

/**
 * The edits that make a table show a batch of rows. A value that is sent counts as entered, and would replace the one that it
 * was derived from. So a cell that the peer shows already is left out, unless a foreign key's action may change it first.
 */
final class Upserts {
    final List<Edit> edits = new ArrayList<>();
    int unchangedRows;

    private final RemoteTables remote;
    private final CheckedSheet sheet;
    private final Table table;

    /** The old values of the UNIQUE columns that the batch changes. */
    private final SetMultimap<Integer, Value> replaced = HashMultimap.create();

    /** What the keys with placeholders stand for by now, by their table. */
    private final com.google.common.collect.Table<String, List<Value>, List<Value>> parentKeys =
            HashBasedTable.create();

    Upserts(RemoteTables remote, CheckedSheet sheet, Collection<Map<Integer, Value>> rows) throws IOException {
        this.remote = remote;
        this.sheet = sheet;
        table = remote.table(sheet.table.name());
        Map<List<Value>, Map<Integer, Value>> shown = new ShownRows(remote, sheet, sheet.table.key()).of(rows);
        List<Map<Integer, Value>> current = new ArrayList<>();
        for (Map<Integer, Value> cells : rows) {
            List<Value> key = sheet.key(cells);
            current.add(
                    shown.containsKey(key)
                                    || !table.key().equals(sheet.table.key())
                                    || key.stream().noneMatch(Value.Placeholder.class::isInstance)
                            ? cells
                            : followed(cells, shown));
        }
        for (int i = 0; i < current.size(); i++) {
            Map<Integer, Value> there = shown.get(sheet.key(current.get(i)));
            if (there != null) {
                current.set(i, withParentsOfToday(current.get(i), there));
            }
        }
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

    /** The peer follows a placeholder to its parent only if it is sent the whole foreign key, of which a part may be left out. */
    private Map<Integer, Value> withParentsOfToday(Map<Integer, Value> given, Map<Integer, Value> shown)
            throws IOException {
        Map<Integer, Value> cells = new HashMap<>(given);
        for (Table.ForeignKey key : table.foreignKeys()) {
            Table parent = requireNonNull(remote.peer().tables().get(key.parent()));
            if (key.columns().size() == 1
                    || !ShownRows.namesPlaceholder(key, given)
                    || !Set.copyOf(key.parentColumns()).equals(Set.copyOf(parent.key()))) {
                continue;
            }
            List<Integer> columns = parent.key().stream()
                    .map(column -> key.columns().get(key.parentColumns().indexOf(column)))
                    .toList();
            List<Value> there = columns.stream()
                    .map(column -> requireNonNull(shown.get(column)))
                    .toList();
            List<Value> written = columns.stream()
                    .map(column -> given.getOrDefault(column, requireNonNull(shown.get(column))))
                    .toList();
            if (!written.equals(there) && !written.contains(Value.NULL)) {
                List<Value> today = keyOfToday(parent, written);
                for (int i = 0; i < columns.size(); i++) {
                    int column = columns.get(i);
                    if (written.get(i) instanceof Value.Placeholder
                            && !table.key().contains(column)) {
                        cells.replace(column, table.columns().get(column).type().fitOrKeep(today.get(i)));
                    }
                }
            }
        }
        return cells;
    }

    private List<Value> keyOfToday(Table parent, List<Value> key) throws IOException {
        List<Value> today = parentKeys.get(parent.name(), key);
        if (today == null) {
            JsonNode now = remote.why(parent, key).path("key");
            today = parent.key().stream()
                    .map(column ->
                            Answer.value(now.path(parent.columns().get(column).name())))
                    .toList();
            parentKeys.put(parent.name(), key, today);
        }
        return today;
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
        cells.forEach((column, value) -> requireUnspoilt(column, value, shown));
        List<Integer> acted = table.foreignKeys().stream()
                .filter(key ->
                        key.columns().stream().anyMatch(column -> acts(key, column, shown.get(column), Set.of())))
                .map(Table.ForeignKey::columns)
                .flatMap(List::stream)
                .toList();
        Map<Integer, Value> sent = new HashMap<>(cells);
        table.key().forEach(column -> sent.computeIfAbsent(column, shown::get));
        // The peer finds rows by their primary key, and one that has this line's is not the one that the sheet names.
        if (shown.isEmpty() && !table.key().equals(sheet.table.key())) {
            edits.add(new Edit.Insert(table, sent));
            return;
        }
        // An action may also move the row to another key.
        if (shown.isEmpty() || acted.stream().anyMatch(table.key()::contains)) {
            edits.add(new Edit.Upsert(table, sent));
            return;
        }
        sent.entrySet()
                .removeIf(cell ->
                        !acted.contains(cell.getKey()) && cell.getValue().equals(shown.get(cell.getKey())));
        if (sent.isEmpty()) {
            unchangedRows++;
            return;
        }
        List<Value> key = table.key().stream().map(shown::get).toList();
        // Were the row gone by then, these cells alone would make a new one.
        edits.add(new Edit.Expect(
                table,
                key,
                Maps.filterKeys(
                        shown,
                        column -> sheet.table.key().contains(column)
                                && !table.key().contains(column))));
        if (table.key().stream().anyMatch(sent::containsKey)) {
            edits.add(new Edit.Update(table, key, sent));
        } else {
            table.key().forEach(column -> sent.put(column, shown.get(column)));
            edits.add(new Edit.Upsert(table, sent));
        }
    }

    private void requireUnspoilt(int column, Value given, Map<Integer, Value> shown) {
        if (!given.equals(shown.get(column)) && KeyCheck.unguarded(given).equals(shown.get(column))) {
            throw new SheetException(
                    "%s: %s has only gained an apostrophe in %s; take that out. If it is meant, change it with SQL"
                            .formatted(
                                    table.columns().get(column).name(),
                                    Values.text(given),
                                    table.describe(sheet.table.key(), sheet.key(shown))));
        }
        if (given instanceof Value.Text(String text)
                && shown.get(column) instanceof Value.Text(String old)
                && SpoiltDigits.of(old).contains(text)) {
            throw new SheetException(
                    "%s: '%s' is what a spreadsheet makes of the '%s' in %s; open the column as text, or leave it out with --ignore. If it is meant, change it with SQL"
                            .formatted(
                                    table.columns().get(column).name(),
                                    text,
                                    old,
                                    table.describe(sheet.table.key(), sheet.key(shown))));
        }
    }
}
