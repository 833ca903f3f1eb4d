package org.crosswalk.request;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.store.Batch;
import org.crosswalk.value.Value;

/** Gives the new rows of one transaction the ids that they lack. */
final class IdFiller {
    private record Row(String table, List<Value> key) {}

    private final VisibleRows rows;
    private final IdMaker ids;
    private final Batch batch;
    private final List<Outcome.Generated> generated = new ArrayList<>();

    /** Whether a row is there after the edits so far, if one of them has named it. */
    private final Map<Row, Boolean> edited = new HashMap<>();

    IdFiller(VisibleRows rows, IdMaker ids, Batch batch) {
        this.rows = rows;
        this.ids = ids;
        this.batch = batch;
    }

    /** The edits that change something, with their ids. */
    List<Edit> fill(List<Edit> edits) {
        List<Edit> filled = new ArrayList<>(edits.size());
        for (int place = 0; place < edits.size(); place++) {
            switch (edits.get(place)) {
                case Edit.Expect _ -> {}
                case Edit.OfRow edit when !edit.table().generators().isEmpty() -> filled.add(fill(place, edit));
                case Edit other -> filled.add(other);
            }
        }
        return filled;
    }

    List<Outcome.Generated> generated() {
        return List.copyOf(generated);
    }

    private Edit fill(int place, Edit.OfRow edit) {
        return switch (edit) {
            case Edit.Insert(var table, var cells) -> new Edit.Insert(table, newRow(place, table, cells));
            case Edit.Upsert(var table, var cells) ->
                isPresent(table, key(table, cells)) ? edit : new Edit.Upsert(table, newRow(place, table, cells));
            case Edit.Update(var table, var key, var cells) -> {
                note(table, key, false);
                note(
                        table,
                        IntStream.range(0, key.size())
                                .mapToObj(i -> cells.getOrDefault(table.key().get(i), key.get(i)))
                                .toList(),
                        true);
                yield edit;
            }
            case Edit.Delete(var table, var key) -> {
                note(table, key, false);
                yield edit;
            }
        };
    }

    private Map<Integer, Value> newRow(int place, Table table, Map<Integer, Value> given) {
        List<Integer> lacking = table.lackingIds(given);
        boolean makesKey = lacking.stream().anyMatch(table.key()::contains);
        Map<Integer, Value> cells = new TreeMap<>(given);
        // Somebody may have entered this peer's next id by hand.
        do {
            lacking.forEach(column -> cells.put(column, ids.next(table, column, batch)));
        } while (makesKey && isPresent(table, key(table, cells)));
        lacking.forEach(
                column -> generated.add(new Outcome.Generated(place, column, requireNonNull(cells.get(column)))));
        note(table, key(table, cells), true);
        return cells;
    }

    private boolean isPresent(Table table, List<Value> key) {
        Boolean known = edited.get(new Row(table.name(), key));
        return known != null ? known : !key.contains(Value.NULL) && rows.get(table, key) != null;
    }

    private void note(Table table, List<Value> key, boolean isPresent) {
        edited.put(new Row(table.name(), key), isPresent);
    }

    private static List<Value> key(Table table, Map<Integer, Value> cells) {
        return table.key().stream()
                .map(column ->
                        cells.getOrDefault(column, table.columns().get(column).defaultValue()))
                .toList();
    }
}
