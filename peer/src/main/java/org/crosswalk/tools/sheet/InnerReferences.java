package org.crosswalk.tools.sheet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.host.sql.syntax.SqlText;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** The rows of a sheet that refer to a later row of it, and so cannot be committed before that. */
final class InnerReferences {
    record Target(List<Integer> columns, String values) {}

    private final Table table;
    private final List<Table.ForeignKey> keys;
    private final Map<Target, List<Long>> waiting = new HashMap<>();
    private final Map<Long, Long> lastNeeded = new HashMap<>();

    InnerReferences(Table table) {
        this.table = table;
        keys = table.foreignKeys().stream()
                .filter(key -> key.parent().equals(table.name()))
                .toList();
    }

    /** Takes each row, in the order of the sheet. */
    void add(long line, Map<Integer, Value> cells) {
        for (Target name : namesOf(cells)) {
            if (waiting.remove(name) instanceof List<Long> children) {
                children.forEach(child -> lastNeeded.put(child, line));
            }
        }
        parentsOf(cells)
                .forEach(parent ->
                        waiting.computeIfAbsent(parent, _ -> new ArrayList<>(1)).add(line));
    }

    /** What other rows may refer to this one by. */
    List<Target> namesOf(Map<Integer, Value> cells) {
        return keys.stream().map(key -> target(key, key.parentColumns(), cells)).toList();
    }

    List<Target> parentsOf(Map<Integer, Value> cells) {
        return keys.stream()
                .filter(key -> key.columns().stream().noneMatch(column -> value(column, cells) instanceof Value.Null))
                .map(key -> target(key, key.columns(), cells))
                .toList();
    }

    boolean isEmpty() {
        return lastNeeded.isEmpty();
    }

    /** The last line that this one refers to, or else itself. */
    long lastNeededBy(long line) {
        return lastNeeded.getOrDefault(line, line);
    }

    private Target target(Table.ForeignKey key, List<Integer> columns, Map<Integer, Value> cells) {
        List<Value> values = new ArrayList<>();
        for (int parent : key.parentColumns()) {
            values.add(table.columns().get(parent).type().fitOrKeep(value(columns.get(values.size()), cells)));
        }
        return new Target(key.parentColumns(), SqlText.row(values));
    }

    private Value value(int column, Map<Integer, Value> cells) {
        return cells.getOrDefault(column, table.columns().get(column).defaultValue());
    }
}
