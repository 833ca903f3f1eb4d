package org.crosswalk.lab.twins;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.simulation.script.Change;
import org.crosswalk.lab.simulation.script.Change.Op;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.value.Value;

/**
 * One transaction of a story. Unless it is an undo, it also enters a marker with its number.
 *
 * @param undone the number of the deed that it undoes, or -1
 */
record Deed(int number, String author, List<Change> changes, int undone) {
    /** Draws one that suits what its author shows. */
    static Deed drawn(RandomGenerator random, Tables shown, List<Deed> earlier) {
        int number = earlier.size();
        String author = shown.peer().name();
        List<Deed> own = earlier.stream()
                .filter(deed -> deed.author.equals(author) && !deed.isUndo())
                .toList();
        if (!own.isEmpty() && random.nextInt(6) == 0) {
            return new Deed(number, author, List.of(), own.getLast().number);
        }
        List<List<Change>> menu = menu(random, shown, number);

        List<Change> changes = new ArrayList<>(menu.get(random.nextInt(menu.size())));
        if (random.nextInt(6) == 0) {
            changes.add(new Change(Op.INSERT, "room", key(number), Map.of()));
        }
        return new Deed(number, author, changes, -1);
    }

    private static List<List<Change>> menu(RandomGenerator random, Tables shown, int number) {
        Value text = new Value.Text("v" + number);
        Map<String, Value> person = Map.of("name", text, "note", text);
        Map<String, Value> grade = Map.of("grade", new Value.Int(number));
        List<List<Value>> students = List.copyOf(shown.rows("student").keySet());
        List<List<Value>> free = Stream.of(key(1), key(2), key(3))
                .filter(key -> !students.contains(key))
                .toList();
        List<List<Change>> menu = new ArrayList<>();
        free.forEach(key -> menu.add(one(Op.INSERT, "student", key, person)));
        if (!students.isEmpty()) {
            List<Value> student = students.get(random.nextInt(students.size()));
            Change delete = new Change(Op.DELETE, "student", student, Map.of());
            Collections.addAll(
                    menu,
                    one(Op.UPDATE, "student", student, Map.of("name", text)),
                    one(Op.UPDATE, "student", student, Map.of("note", text)),
                    one(Op.UPDATE, "student", student, Map.of("note", Value.NULL)),
                    List.of(delete),
                    List.of(delete, new Change(Op.INSERT, "student", student, person)));
            free.forEach(key -> menu.add(one(Op.UPDATE, "student", student, Map.of("id", key.getFirst()))));
            for (int course = 1; course <= 2; course++) {
                menu.add(one(Op.UPSERT, "exam", List.of(student.getFirst(), new Value.Int(course)), grade));
            }
        }
        for (List<Value> exam : shown.rows("exam").keySet()) {
            Collections.addAll(
                    menu,
                    one(Op.UPDATE, "exam", exam, grade),
                    one(Op.UPDATE, "exam", exam, Map.of("grade", Value.NULL)),
                    one(Op.DELETE, "exam", exam, Map.of()),
                    one(Op.UPDATE, "exam", exam, Map.of("course", new Value.Int(1 + random.nextInt(3)))));
        }
        return menu;
    }

    private static List<Change> one(Op op, String table, List<Value> key, Map<String, Value> cells) {
        return List.of(new Change(op, table, key, cells));
    }

    static List<Value> key(int number) {
        return List.of(new Value.Int(number));
    }

    boolean isUndo() {
        return undone >= 0;
    }

    /** Takes the ids of the story's transactions so far. */
    List<Edit> edits(Peer peer, List<String> transactions) {
        return isUndo()
                ? List.of(new Edit.Undo(transactions.get(undone), null, List.of()))
                : Stream.concat(changes.stream(), one(Op.INSERT, "marker", key(number), Map.of()).stream())
                        .map(change -> change.toEdit(peer))
                        .toList();
    }

    @Override
    public String toString() {
        return number + " " + author + ": " + (isUndo() ? "undo " + undone : changes);
    }
}
