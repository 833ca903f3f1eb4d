package org.crosswalk.lab.term;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.crosswalk.lab.sim.Constraints;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** What a peer shows, in words that are the same at all peers. */
final class View {
    record Row(Table table, List<Value> values) {
        Value get(String column) {
            return values.get(table.position(column));
        }

        List<Value> key() {
            return Constraints.project(values, table.key());
        }

        /** What a child has for it. */
        Value reference() {
            return key().getFirst();
        }
    }

    record Exam(long student, String code, Row row) {}

    record Visit(long student, String campus) {}

    final Map<Long, Row> students = new TreeMap<>();
    final Map<String, Row> courses = new TreeMap<>();
    final Map<Long, Exam> exams = new TreeMap<>();
    final Map<Visit, Row> visits = new HashMap<>();
    final Map<Cell, Long> cells = new HashMap<>();
    /** The rules that it breaks. */
    final List<Breach> breaches = new ArrayList<>();

    private final Map<Value, Long> studentsByKey = new HashMap<>();
    private final Map<Value, String> codesByKey = new HashMap<>();

    View(Tables tables, Keys keys) {
        Constraints.broken(tables).forEach(rule -> breaches.add(new Breach("broken constraint", rule, 0)));
        rows(tables, "student").forEach(this::addStudent);
        for (Row course : rows(tables, "course")) {
            courses.put(text(course.get("code")), course);
            codesByKey.put(course.reference(), text(course.get("code")));
        }
        for (Row row : rows(tables, "enrolment")) {
            visits.put(new Visit(studentsByKey.getOrDefault(row.get("student"), 0L), text(row.get("campus"))), row);
        }
        rows(tables, "exam").forEach(row -> addExam(row, keys));
    }

    private void addStudent(Row row) {
        if (!(row.get("born") instanceof Value.Int(long born) && row.get("name") instanceof Value.Text(String name))) {
            breaches.add(new Breach("row without its values", "student " + Constraints.text(row.values), 0));
            return;
        } else if (students.put(born, row) != null) {
            breaches.add(new Breach("row twice", "student " + born, born));
        }
        studentsByKey.put(row.reference(), born);
        cells.put(new Cell(Cell.Topic.NAME, born), Long.valueOf(name.substring(1)));
        cells.put(
                new Cell(Cell.Topic.NUMBER, born),
                Long.valueOf(text(row.get("no")).substring(1)));
    }

    private void addExam(Row row, Keys keys) {
        long student = studentsByKey.getOrDefault(row.get("student"), 0L);
        if (!(row.get("seat") instanceof Value.Int(long seat) && row.get("grade") instanceof Value.Int(long grade))) {
            breaches.add(new Breach("row without its values", "exam " + Constraints.text(row.values), student));
            return;
        } else if (exams.put(seat, new Exam(student, codesByKey.getOrDefault(row.get("course"), ""), row)) != null) {
            breaches.add(new Breach("row twice", "exam " + seat, student));
        }
        cells.put(new Cell(Cell.Topic.GRADE, seat), grade / keys.scale());
    }

    private static List<Row> rows(Tables tables, String name) {
        Table table = Objects.requireNonNull(tables.peer().tables().get(name));
        return tables.rows(name).values().stream()
                .map(values -> new Row(table, values))
                .toList();
    }

    private static String text(Value value) {
        return value instanceof Value.Text(String text) ? text : "?0";
    }

    Row student(long born) {
        return Objects.requireNonNull(students.get(born));
    }

    Exam exam(long seat) {
        return Objects.requireNonNull(exams.get(seat));
    }
}
