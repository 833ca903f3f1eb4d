package org.crosswalk.tools.postgres;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** Turns changes into the peer's edits, each with what its author saw. */
final class Edits {
    private Edits() {}

    /**
     * A row that has got a free key is moved there by an update, so that other campuses' edits follow it.
     *
     * @param changes with the inserts last
     * @param hasRow whether the peer has a row under the key of a change
     */
    static List<Edit> of(List<RowChange> changes, Predicate<RowChange> hasRow) {
        Map<RowKey, RowChange> moves = new HashMap<>();
        for (RowChange change : changes) {
            if (change.before() == null && change.formerKey() != null && !hasRow.test(change)) {
                moves.put(change.formerKey(), change);
            }
        }
        List<Edit> edits = new ArrayList<>();
        Set<RowKey> arrived = new HashSet<>();
        for (RowChange change : changes) {
            if (change.after() == null && hasRow.test(change) && moves.get(change.key()) instanceof RowChange move) {
                edits.addAll(edits(change.with(change.before(), move.after()), true));
                arrived.add(move.key());
            } else if (!arrived.contains(change.key())) {
                edits.addAll(edits(change, hasRow.test(change)));
            }
        }
        return edits;
    }

    private static List<Edit> edits(RowChange change, boolean hasRow) {
        Table table = change.shared().table();
        List<Value> key = change.key().values();
        List<Value> before = change.before();
        List<Value> after = change.after();
        if (after == null) {
            return hasRow ? List.of(new Edit.Delete(table, key, true)) : List.of();
        }
        if (before == null) {
            return hasRow
                    ? List.of(
                            new Edit.Expect(table, key, null, true),
                            new Edit.Upsert(
                                    table,
                                    SharedTable.cells(after, i -> after.get(i).isReal())))
                    : List.of(new Edit.Insert(table, SharedTable.cells(after, _ -> true)));
        }
        List<Integer> columns = change.changedColumns();
        Map<Integer, Value> seen = SharedTable.cells(before, columns::contains);
        seen.replaceAll((column, value) -> isUnfit(table, column, before) ? Value.NULL : value);
        return hasRow
                ? List.of(
                        new Edit.Expect(table, key, seen, !change.isFill()),
                        new Edit.Update(table, key, SharedTable.cells(after, columns::contains)))
                : List.of();
    }

    /** Such as NaN, which no edit can have. */
    static Stream<String> unfitValues(RowChange change) {
        List<Value> row = Objects.requireNonNullElse(change.after(), List.of());
        Table table = change.shared().table();
        return IntStream.range(0, row.size())
                .filter(i -> isUnfit(table, i, row)
                        && (!change.isUpdate() || change.changedColumns().contains(i)))
                .mapToObj(i ->
                        table.name() + "." + table.columns().get(i).name() + " cannot be " + Values.text(row.get(i)));
    }

    private static boolean isUnfit(Table table, int column, List<Value> row) {
        return row.get(column) instanceof Value.Text
                && table.columns().get(column).type().kind() != Type.Kind.TEXT;
    }
}
