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

/**
 * What a transaction has read of the rows that it updates or deletes. The peer checks that against its tables as they are
 * before the transaction, so what the transaction has written itself is left out, and a row is named by its first key.
 */
final class Reads {
    private record Name(String table, List<Value> key) {}

    /** {@code seen} is the content of the row's expect, if it has one. */
    private record Row(Map<Integer, Value> seen, Set<Integer> written) {
        Row() {
            this(new TreeMap<>(), new HashSet<>());
        }
    }

    private final List<Edit> expects = new ArrayList<>();

    /** By the keys that the statements so far have left them. */
    private final Map<Name, Row> rows = new HashMap<>();

    /** Takes the changes of one statement. */
    void add(Table table, List<Pending.Change> changes) {
        Map<Name, Row> coming = new HashMap<>();
        for (Pending.Change change : changes) {
            Row row = change.edit() instanceof Edit.Insert ? new Row() : take(table, change.oldKey());
            change.read().forEach((column, value) -> {
                if (!row.written().contains(column)) {
                    row.seen().putIfAbsent(column, value);
                }
            });
            if (change.edit() instanceof Edit.Update update) {
                row.written().addAll(update.cells().keySet());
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
            expects.add(new Edit.Expect(table, key, row.seen()));
        }
        return row;
    }
}
