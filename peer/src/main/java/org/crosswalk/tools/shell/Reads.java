package org.crosswalk.tools.shell;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.crosswalk.host.client.SeenRows;
import org.crosswalk.host.sql.translate.HiddenCells;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/**
 * What a transaction has read of the rows that it updates or deletes. The peer checks that against its tables as they are
 * before the transaction, so what the transaction has written itself is left out, and a row is named by its first key.
 */
final class Reads {
    private record Name(String table, List<Value> key) {}

    /** {@code cells} are as it was first read. */
    private static final class Row {
        final Table table;
        final List<Value> firstKey;
        final Map<Integer, Value> cells;
        final Set<Integer> written = new HashSet<>();
        boolean isReachedByAction;

        Row(Table table, List<Value> firstKey, Map<Integer, Value> cells) {
            this.table = table;
            this.firstKey = firstKey;
            this.cells = cells;
        }
    }

    private final List<Row> changed = new ArrayList<>();

    /** By the keys that the statements so far have left them. An inserted row is empty. */
    private final Map<Name, Optional<Row>> rows = new HashMap<>();

    /** By the table's name: the columns that may have gone into an edit, of whichever row. */
    private final Map<String, Set<Integer>> read = new HashMap<>();

    void note(String table, Collection<Integer> columns) {
        read.computeIfAbsent(table, _ -> new HashSet<>()).addAll(columns);
    }

    /** Takes the changes of one statement, or of one of its actions. */
    void add(Table table, List<Pending.Change> changes, boolean isAction) {
        Map<Name, Optional<Row>> coming = new HashMap<>();
        for (Pending.Change change : changes) {
            Optional<Row> row = change.edit() instanceof Edit.Insert ? Optional.empty() : take(table, change);
            row.ifPresent(old -> old.isReachedByAction |= isAction);
            if (row.isPresent() && change.edit() instanceof Edit.Update update) {
                row.get().written.addAll(update.cells().keySet());
            }
            if (change.row() != null) {
                coming.put(new Name(table.name(), Pending.key(table, change.row())), row);
            }
        }
        rows.putAll(coming);
    }

    /** The key that the peer knows a row by, unless the transaction has inserted or deleted it. */
    Optional<List<Value>> firstKey(Step.Change pending) {
        return row(pending).map(row -> row.firstKey);
    }

    /** A pending row with the cells that the transaction has not written taken from the stored one. */
    Step.Change laidOver(List<Value> stored, Step.Change pending) {
        List<Value> cells = new ArrayList<>(stored);
        row(pending)
                .orElseThrow()
                .written
                .forEach(column ->
                        cells.set(column, requireNonNull(pending.row()).get(column)));
        return new Step.Change(pending.table(), pending.key(), cells);
    }

    private Optional<Row> row(Step.Change pending) {
        return pending.row() == null
                ? Optional.empty()
                : rows.getOrDefault(new Name(pending.table().name(), pending.key()), Optional.empty());
    }

    List<Edit> expects() {
        List<Edit> expects = new ArrayList<>();
        for (Row row : changed) {
            if (read.containsKey(row.table.name())) {
                Map<Integer, Value> seen = new TreeMap<>(row.cells);
                Set<Integer> columns = new HashSet<>(read.get(row.table.name()));
                // Whether an action reaches a row depends on its references.
                row.table.foreignKeys().stream()
                        .filter(_ -> row.isReachedByAction)
                        .forEach(key -> columns.addAll(key.columns()));
                seen.keySet()
                        .removeIf(column ->
                                !columns.contains(column) || row.table.key().contains(column));
                seen.values().removeIf(HiddenCells.MARK::equals);
                expects.add(new Edit.Expect(row.table, row.firstKey, seen));
            }
        }
        return expects;
    }

    /** Whether the statements so far have left a row of theirs under this key. */
    boolean has(SeenRows.Name name) {
        return rows.containsKey(new Name(name.table().name(), name.values()));
    }

    private Optional<Row> take(Table table, Pending.Change change) {
        Name name = new Name(table.name(), change.oldKey());
        if (!rows.containsKey(name)) {
            changed.add(new Row(table, change.oldKey(), change.old()));
            return Optional.of(changed.getLast());
        }
        return requireNonNull(rows.remove(name));
    }
}
