package org.crosswalk.lab.simulation.script;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.crosswalk.lab.sim.Constraints;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** An edit that names its table and columns, and so outlives the shrinking of a schema. */
public record Change(Op op, String table, List<Value> key, Map<String, Value> cells) {
    public enum Op {
        INSERT,
        UPSERT,
        UPDATE,
        DELETE
    }

    public boolean suits(Peer peer) {
        Table shape = peer.tables().get(table);
        return shape != null
                && shape.key().size() == key.size()
                && (op != Op.UPDATE || !cells.isEmpty())
                && cells.keySet().stream().allMatch(column -> shape.position(column) >= 0);
    }

    public Edit toEdit(Peer peer) {
        Table shape = Objects.requireNonNull(peer.tables().get(table));
        Map<Integer, Value> row = new TreeMap<>();
        for (int i = 0; op != Op.UPDATE && i < key.size(); i++) {
            row.put(shape.key().get(i), key.get(i));
        }
        cells.forEach((column, value) -> row.put(shape.position(column), value));
        return switch (op) {
            case INSERT -> new Edit.Insert(shape, row);
            case UPSERT -> new Edit.Upsert(shape, row);
            case UPDATE -> new Edit.Update(shape, key, row);
            case DELETE -> new Edit.Delete(shape, key);
        };
    }

    /** What it does, if actions of foreign keys are left aside. */
    List<Step.Change> effectOn(Tables shown) {
        Table shape = Objects.requireNonNull(shown.peer().tables().get(table));
        Step.Change removal = new Step.Change(shape, key, null);
        if (op == Op.DELETE) {
            return List.of(removal);
        }
        List<Value> defaults =
                shape.columns().stream().map(Table.Column::defaultValue).toList();
        List<Value> row = new ArrayList<>(shown.rows(table).getOrDefault(key, defaults));
        for (int i = 0; i < key.size(); i++) {
            row.set(shape.key().get(i), key.get(i));
        }
        cells.forEach((column, value) -> row.set(shape.position(column), value));
        return List.of(removal, new Step.Change(shape, Constraints.project(row, shape.key()), row));
    }

    Stream<Change> smaller() {
        return cells.keySet().stream().map(column -> {
            Map<String, Value> fewer = new TreeMap<>(cells);
            fewer.remove(column);
            return new Change(op, table, key, fewer);
        });
    }

    @Override
    public String toString() {
        StringBuilder text =
                new StringBuilder(op.name().toLowerCase(Locale.ROOT) + " " + table + Constraints.text(key));
        cells.forEach(
                (column, value) -> text.append(' ').append(column).append('=').append(Values.text(value)));
        return text.toString();
    }
}
