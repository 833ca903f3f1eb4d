package org.crosswalk.core.history;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * One line of a row's history. Null is no row.
 *
 * @param at where it stands: at the stamp of its transaction, or at the time when a late one was shown
 */
record ListedChange(
        Tau at,
        Tau transaction,
        @Nullable List<Value> before,
        @Nullable List<Value> after) {
    static ListedChange nothing(Tau at) {
        return new ListedChange(at, at, null, null);
    }

    boolean isChange() {
        return !Objects.equals(before, after);
    }

    /** An update sets only the cells that it has changed. */
    @Nullable
    List<Value> appliedTo(@Nullable List<Value> row) {
        if (!isChange()) {
            return row;
        } else if (before == null || after == null || row == null || row.equals(before)) {
            return after;
        }
        List<Value> result = new ArrayList<>(row);
        cells().forEach(result::set);
        return List.copyOf(result);
    }

    /** Whether it is of the same kind, and gives each value that the other gives. A placeholder is no value. */
    boolean tells(ListedChange other) {
        Map<Integer, Value> cells = cells();
        return (before == null) == (other.before == null)
                && (after == null) == (other.after == null)
                && other.cells().entrySet().stream()
                        .allMatch(cell -> cell.getValue() instanceof Value.Placeholder
                                || cell.getValue().equals(cells.get(cell.getKey())));
    }

    boolean overlaps(ListedChange other) {
        return !isUpdate()
                || !other.isUpdate()
                || !Collections.disjoint(cells().keySet(), other.cells().keySet());
    }

    private boolean isUpdate() {
        return before != null && after != null;
    }

    private Map<Integer, Value> cells() {
        Map<Integer, Value> cells = new HashMap<>();
        for (int column = 0; after != null && column < after.size(); column++) {
            if (!after.get(column).equals(before == null ? Value.NULL : before.get(column))) {
                cells.put(column, after.get(column));
            }
        }
        return cells;
    }

    /** For a table that may since have got more columns, or wider types. */
    ListedChange fitTo(Table table) {
        return new ListedChange(at, transaction, fit(before, table), fit(after, table));
    }

    private static @Nullable List<Value> fit(@Nullable List<Value> row, Table table) {
        List<Value> fitted = table.widen(row) instanceof List<Value> wide
                ? Streams.zip(
                                table.columns().stream(),
                                wide.stream(),
                                (column, value) -> column.type().fitOrKeep(value))
                        .toList()
                : null;
        return Objects.equals(fitted, row) ? row : fitted;
    }
}
