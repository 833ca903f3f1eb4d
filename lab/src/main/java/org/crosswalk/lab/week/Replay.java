package org.crosswalk.lab.week;

import static org.crosswalk.lab.week.Family.Trait.FACULTY_ON_EXAM;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.crosswalk.lab.faults.Mirror;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** Takes one peer's steps again: judges the schema after each, and turns their rows into a timeline of cells. */
final class Replay {
    final Timeline timeline = new Timeline();

    private final Peer peer;
    private final Family family;
    private final Consumer<Breach> found;
    private final Mirror mirror;
    private final Map<Long, Integer> lastStepWith = new HashMap<>();

    Replay(Peer peer, Family family, Consumer<Breach> found) {
        this.peer = peer;
        this.family = family;
        this.found = found;
        mirror = new Mirror(peer);
    }

    void step(int number, Collection<String> transactions, List<Step.Change> changes) {
        Map<Cell, String> values = new HashMap<>();
        read(changes).keySet().forEach(cell -> values.put(cell, Cell.ABSENT));
        for (String rule : mirror.apply(changes)) {
            found.accept(new Breach(Breach.Kind.CONSTRAINT, "after step " + number + ", " + rule));
        }
        values.putAll(read(changes));
        timeline.step(number, transactions, values);
        lastStepWith.put(mirror.fingerprint(), number);
    }

    /** Goes to exactly these rows in one step. */
    void leap(int number, Collection<String> transactions, List<Step.Change> rows) {
        List<Step.Change> changes = new ArrayList<>();
        for (Table table : peer.tables().values()) {
            mirror.keys(table.name()).forEach(key -> changes.add(new Step.Change(table, key, null)));
        }
        changes.addAll(rows);
        step(number, transactions, changes);
    }

    /** The last step after which the tables had this fingerprint, or -1. */
    int lastStepWith(long fingerprint) {
        return lastStepWith.getOrDefault(fingerprint, -1);
    }

    /** The cells that the mirror has just now under the keys of these changes. */
    private Map<Cell, String> read(List<Step.Change> changes) {
        Family.Words words = family.words();
        Map<Cell, String> values = new HashMap<>();
        for (Step.Change change : changes) {
            String table = change.table().name();
            List<Value> row = mirror.row(table, change.key());
            if (row == null) {
                continue;
            }
            Value first = change.key().getFirst();
            Value last = change.key().getLast();
            if (table.equals(words.exam())) {
                String course = naturalKey(words.course(), words.code(), last);
                values.put(
                        new Cell(Cell.Topic.GRADE, student(first), course),
                        family.scale().letter(text(row.get(change.table().position(words.grade())))));
                if (family.has(FACULTY_ON_EXAM)) {
                    values.put(new Cell(Cell.Topic.FACULTY, student(first), course), faculty(change.table(), row));
                }
            } else if (table.equals(words.enrolment())) {
                values.put(new Cell(Cell.Topic.ENROLMENT, student(first), text(last)), Cell.PRESENT);
            } else if (table.equals(words.student())) {
                values.put(
                        new Cell(Cell.Topic.NAME, student(first), ""),
                        text(row.get(change.table().position("name"))));
                String number = text(row.get(change.table().position(words.number())));
                if (!number.equals(student(first))) {
                    values.put(new Cell(Cell.Topic.NUMBER, student(first), ""), number);
                }
                if (!family.has(FACULTY_ON_EXAM)) {
                    values.put(new Cell(Cell.Topic.FACULTY, student(first), ""), faculty(change.table(), row));
                }
            } else if (table.equals(Schema.CATALOGUE)) {
                values.put(new Cell(Cell.Topic.PROGRAMME, "", text(first)), text(row.getLast()));
            }
        }
        return values;
    }

    /** A placeholder counts as no faculty. */
    private static String faculty(Table table, List<Value> row) {
        return row.get(table.position("faculty")) instanceof Value.Text(String text) ? text : Cell.ABSENT;
    }

    private String student(Value key) {
        return Rows.firstNumber(
                naturalKey(family.words().student(), family.words().number(), key));
    }

    private String naturalKey(String table, String column, Value key) {
        List<Value> row = mirror.row(table, List.of(key));
        int position = Objects.requireNonNull(peer.tables().get(table)).position(column);
        return text(row == null ? key : row.get(position));
    }

    private static String text(Value value) {
        return value instanceof Value.Text(String text) ? text : Values.text(value);
    }
}
