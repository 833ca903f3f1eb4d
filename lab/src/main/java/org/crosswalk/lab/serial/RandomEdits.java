package org.crosswalk.lab.serial;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** Edits of a registry, drawn from what it shows. Keys are few, so rows meet often. */
record RandomEdits(Random random, Tables shown, int peers) {
    /** One to three upserts, updates and deletes. */
    List<Edit> transaction() {
        return random.ints(1 + random.nextInt(3)).mapToObj(_ -> edit()).toList();
    }

    /** Now and then: an undo of one of the last transactions, or another id or code for a course. */
    Optional<Edit> undoOrFill(List<String> committed) {
        Table course = table("course");
        List<List<Value>> keys = keys("course");
        int dice = random.nextInt(10);
        if (dice == 0 && !committed.isEmpty()) {
            String undone = committed.get(Math.max(0, committed.size() - 1 - random.nextInt(3)));
            return Optional.of(new Edit.Undo(undone, null, List.of()));
        } else if (dice > 2 || keys.isEmpty() || course.position("id") < 0) {
            return Optional.empty();
        }
        return Optional.of(
                new Edit.Update(course, any(keys), Map.of(random.nextInt(3) / 2, new Value.Int(random.nextInt(7)))));
    }

    private Edit edit() {
        Table table = random.nextInt(4) == 0
                ? table(random.nextBoolean() ? "exam" : "enrolment")
                : any(List.copyOf(shown.peer().tables().values()));
        List<List<Value>> keys = keys(table.name());
        Map<Integer, Value> cells = cells(table);
        int dice = keys.isEmpty() ? 0 : random.nextInt(10);
        List<Value> key = keys.isEmpty() ? List.of() : any(keys);
        int column = random.nextInt(cells.size());
        // The later columns, which are no keys, are likelier.
        column = Math.max(column, random.nextInt(cells.size()));
        if (dice < 5) {
            return new Edit.Upsert(table, cells);
        } else if (dice < 9) {
            Value value = random.nextInt(12) == 0 ? Value.NULL : requireNonNull(cells.get(column));
            return new Edit.Update(table, key, Map.of(column, value));
        }
        return new Edit.Delete(table, key);
    }

    private Map<Integer, Value> cells(Table table) {
        Map<Integer, Value> cells = new HashMap<>();
        for (int c = 0; c < table.columns().size(); c++) {
            String name = table.columns().get(c).name();
            cells.put(
                    c,
                    name.equals("campus")
                            ? new Value.Text("p" + random.nextInt(peers))
                            : new Value.Int(random.nextInt(table.key().contains(c) || name.equals("code") ? 4 : 10)));
        }
        for (Table.ForeignKey reference : table.foreignKeys()) {
            List<List<Value>> parents = keys(reference.parent());
            if (!parents.isEmpty()) {
                cells.put(reference.columns().getFirst(), any(parents).getFirst());
            }
        }
        return cells;
    }

    private Table table(String name) {
        return requireNonNull(shown.peer().tables().get(name));
    }

    private List<List<Value>> keys(String table) {
        return List.copyOf(shown.rows(table).keySet());
    }

    private <T> T any(List<T> some) {
        return some.get(random.nextInt(some.size()));
    }
}
