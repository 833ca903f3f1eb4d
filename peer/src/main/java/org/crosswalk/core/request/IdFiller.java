package org.crosswalk.core.request;

import static java.util.Objects.requireNonNull;

import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.core.store.Batch;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Gives the new rows of one transaction the ids and times that they lack. */
final class IdFiller {
    private final IdMaker ids;
    private final @Nullable LocalDateTime now;
    private final Batch batch;
    private final List<Outcome.Generated> generated = new ArrayList<>();

    IdFiller(IdMaker ids, @Nullable LocalDateTime now, Batch batch) {
        this.ids = ids;
        this.now = now;
        this.batch = batch;
    }

    /** The edit at this place of the request, with its ids, given the rows just before it. */
    Edit fill(int place, Edit edit, VisibleRows rows) {
        return switch (edit) {
            case Edit.Insert(var table, var cells)
            when !table.generators().isEmpty() -> new Edit.Insert(table, newRow(place, table, cells, rows));
            case Edit.Upsert(var table, var cells)
            when !table.generators().isEmpty() && !isPresent(table, cells, rows) ->
                new Edit.Upsert(table, newRow(place, table, cells, rows));
            default -> edit;
        };
    }

    List<Outcome.Generated> generated() {
        return List.copyOf(generated);
    }

    private Map<Integer, Value> newRow(int place, Table table, Map<Integer, Value> given, VisibleRows rows) {
        List<Integer> lacking = table.lackingIds(given);
        boolean makesKey =
                lacking.stream().anyMatch(column -> table.key().contains(column) && !table.isByClock(column));
        Map<Integer, Value> cells = new TreeMap<>(given);
        // Somebody may have entered this peer's next id by hand.
        do {
            lacking.forEach(column -> cells.put(column, next(table, column)));
        } while (makesKey && isPresent(table, cells, rows));
        lacking.forEach(
                column -> generated.add(new Outcome.Generated(place, column, requireNonNull(cells.get(column)))));
        return cells;
    }

    private Value next(Table table, int column) {
        return table.isByClock(column)
                ? table.timeFor(column, requireNonNull(now, "the request lacks its arrival"))
                : ids.next(table, column, batch);
    }

    private static boolean isPresent(Table table, Map<Integer, Value> cells, VisibleRows rows) {
        List<Value> key = key(table, cells);
        return !key.contains(Value.NULL) && rows.get(table, key) != null;
    }

    private static List<Value> key(Table table, Map<Integer, Value> cells) {
        return table.key().stream()
                .map(column ->
                        cells.getOrDefault(column, table.columns().get(column).defaultValue()))
                .toList();
    }
}
