package org.crosswalk.shell;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Edit;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction has read of the rows that it updates or deletes. The peer checks that against its tables as they are
 * before the transaction, so what the transaction has written itself is left out, and a row is named by its first key.
 */
final class Reads {
    private record Name(String table, List<Value> key) {}

    private static final class Row {
        /** The content of its expect. */
        final Map<Integer, Value> seen = new TreeMap<>();

        final Set<Integer> written = new HashSet<>();

        /** Null once it has an expect, and for a row that the transaction has inserted. */
        @Nullable
        List<Value> firstKey;
    }

    private final List<Edit> expects = new ArrayList<>();

    /** By the keys that the statements so far have left them. */
    private final Map<Name, Row> rows = new HashMap<>();

    /**
     * Takes the changes of one statement, or of one of its actions.
     *
     * @param queried the columns that earlier statements may have read of these rows
     * @param areExpected false if it does not matter yet what the rows were
     */
    void add(Table table, List<Pending.Change> changes, Set<Integer> queried, boolean areExpected) {
        Map<Name, Row> coming = new HashMap<>();
        for (Pending.Change change : changes) {
            Row row = change.edit() instanceof Edit.Insert ? new Row() : take(table, change.oldKey());
            change.old().forEach((column, value) -> {
                if ((change.read().contains(column) || queried.contains(column))
                        && !table.key().contains(column)
                        && !row.written.contains(column)) {
                    row.seen.putIfAbsent(column, value);
                }
            });
            if (areExpected && row.firstKey != null) {
                expects.add(new Edit.Expect(table, row.firstKey, row.seen));
                row.firstKey = null;
            }
            if (change.edit() instanceof Edit.Update update) {
                row.written.addAll(update.cells().keySet());
            }
            if (change.row() != null) {
                coming.put(new Name(table.name(), Pending.key(table, change.row())), row);
            }
        }
        rows.putAll(coming);
    }

    List<Edit> expects() {
        return expects;
    }

    private Row take(Table table, List<Value> key) {
        Row row = rows.remove(new Name(table.name(), key));
        if (row == null) {
            row = new Row();
            row.firstKey = key;
        }
        return row;
    }
}
