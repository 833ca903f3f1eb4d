package org.crosswalk.tools.shell;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.sql.syntax.SqlText;
import org.crosswalk.host.sql.syntax.StatementException;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/**
 * The placeholders that a transaction gives real values. The other rows that hold them change, and may merge, only at the commit.
 * So a statement that could read such a row is refused.
 */
final class Fills {
    private final RemoteTables remote;
    private final Pending pending;
    private final List<Value> placeholders = new ArrayList<>();

    /** By the table's name: how many of the placeholders it is known not to hold. */
    private final Map<String, Integer> absent = new HashMap<>();

    /** Rows that may be the same, by a UNIQUE value, as one with a placeholder in its key. */
    private final Map<Table, List<List<Value>>> unmatched = new LinkedHashMap<>();

    Fills(RemoteTables remote, Pending pending) {
        this.remote = remote;
        this.pending = pending;
    }

    /** Whether one of these rows gives up a key that it may have had by a fill, which is so only if it is derived. */
    static boolean correctsAnId(RemoteTables remote, Table table, Collection<Pending.Change> changes)
            throws IOException {
        for (Pending.Change change : changes) {
            if (remote.why(table, change.oldKey())
                    .path("existence")
                    .valueStream()
                    .anyMatch(source -> !source.path("route").isEmpty())) {
                return true;
            }
        }
        return false;
    }

    void add(Table table, List<Pending.Change> changes) {
        for (Pending.Change change : changes) {
            change.old().forEach((column, value) -> {
                if (change.fills(column)) {
                    placeholders.add(value);
                }
            });
            boolean setsUnique = change.edit() instanceof Edit.Update update
                    ? table.uniques().stream().flatMap(List::stream).anyMatch(update.cells()::containsKey)
                    : !table.uniques().isEmpty();
            if (change.row() != null && setsUnique) {
                unmatched.computeIfAbsent(table, _ -> new ArrayList<>()).add(change.row());
            }
        }
    }

    /** Throws a {@link StatementException} if the table has a row that is still to follow a fill. */
    void requireNoneIn(Table table) throws IOException {
        for (Table entered : List.copyOf(unmatched.keySet())) {
            match(entered, unmatched.getOrDefault(entered, List.of()));
            unmatched.remove(entered);
        }
        List<Value> unchecked = placeholders.subList(absent.getOrDefault(table.name(), 0), placeholders.size());
        int most = Math.max(1, Pending.VALUES_IN_QUERY / table.columns().size());
        for (List<Value> some : Lists.partition(unchecked, most)) {
            StringJoiner where = new StringJoiner(" OR ", " WHERE ", " LIMIT 1");
            table.columns().forEach(column -> where.add(SqlText.name(column.name()) + " IN " + SqlText.row(some)));
            String query = "SELECT 1 FROM " + SqlText.name(table.name()) + where;
            if (!remote.query(query, pending.rowsOf(table)).rows().isEmpty()) {
                throw Pending.unseen(table, "its rows hold a placeholder that is given a real value");
            }
        }
        absent.put(table.name(), placeholders.size());
    }

    private void match(Table table, List<List<Value>> rows) throws IOException {
        for (List<Integer> unique : table.uniques()) {
            Map<List<Value>, List<Value>> keys = new HashMap<>();
            rows.forEach(row -> keys.put(Writes.pick(row, unique), Pending.key(table, row)));
            for (List<Value> other : Pending.rowsWith(remote, table, unique, keys.keySet(), List.of())) {
                List<Value> key = keys.getOrDefault(Writes.pick(other, unique), List.of());
                if (!key.equals(Pending.key(table, other))) {
                    Pending.key(table, other).stream()
                            .filter(value -> !value.isReal() && !key.contains(value))
                            .forEach(placeholders::add);
                }
            }
        }
    }
}
