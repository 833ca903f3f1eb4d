package org.crosswalk.lab.faults;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.simulation.script.Change;
import org.crosswalk.lab.simulation.script.Change.Op;
import org.crosswalk.model.value.Value;

/**
 * A pupil and her marks, as a reader sees them but for the notes. Every row has her file, which never changes.
 *
 * @param pupils by number: the entry that last wrote her. More than one is a fault
 * @param marks by her number and the subject
 */
record ReportCard(Map<Value, Value> pupils, Map<List<Value>, Value> marks) {
    static final ReportCard NONE = new ReportCard(Map.of(), Map.of());
    static final List<Value> SUBJECTS = List.of(new Value.Int(1), new Value.Int(2));

    // The columns that both tables have, and then those of a mark.
    static final int NUMBER = 0;
    static final int FILE = 2;
    static final int SUBJECT = 3;
    static final int POINTS = 4;
    static final int NOTE = 5;

    /** By file. */
    static Map<Long, ReportCard> allIn(Tables tables) {
        Map<Long, ReportCard> all = new TreeMap<>();
        tables.rows("pupil").values().forEach(row -> of(row, all).pupils.put(row.get(NUMBER), row.getLast()));
        tables.rows("mark").forEach((key, row) -> of(row, all).marks.put(key, row.get(POINTS)));
        return all;
    }

    private static ReportCard of(List<Value> row, Map<Long, ReportCard> all) {
        return all.computeIfAbsent(Sheet.number(row, FILE), _ -> new ReportCard(new HashMap<>(), new HashMap<>()));
    }

    static ReportCard of(Value number, Value entry, List<Value> points) {
        Map<List<Value>, Value> marks = new HashMap<>();
        SUBJECTS.forEach(subject -> marks.put(List.of(number, subject), points.get(marks.size())));
        return new ReportCard(Map.of(number, entry), marks);
    }

    Value number() {
        return pupils.keySet().iterator().next();
    }

    private Value entry() {
        return pupils.values().iterator().next();
    }

    List<Value> points() {
        return SUBJECTS.stream()
                .map(subject -> marks.getOrDefault(List.of(number(), subject), Value.NULL))
                .toList();
    }

    List<Change> inserts(int home, long file) {
        Value ofHome = new Value.Int(home);
        Value ofFile = new Value.Int(file);
        List<Change> changes = new ArrayList<>();
        changes.add(new Change(
                Op.INSERT, "pupil", List.of(number()), Map.of("home", ofHome, "file", ofFile, "entry", entry())));
        for (int i = 0; i < SUBJECTS.size(); i++) {
            changes.add(new Change(
                    Op.INSERT,
                    "mark",
                    List.of(number(), SUBJECTS.get(i)),
                    Map.of("home", ofHome, "file", ofFile, "points", points().get(i))));
        }
        return changes;
    }

    /** The marks follow a new number by themselves. */
    List<Change> updatesTo(ReportCard next) {
        List<Change> changes = new ArrayList<>();
        changes.add(new Change(
                Op.UPDATE,
                "pupil",
                List.of(number()),
                next.number().equals(number())
                        ? Map.of("entry", next.entry())
                        : Map.of("entry", next.entry(), "no", next.number())));
        for (int i = 0; i < SUBJECTS.size(); i++) {
            if (!next.points().get(i).equals(points().get(i))) {
                changes.add(new Change(
                        Op.UPDATE,
                        "mark",
                        List.of(next.number(), SUBJECTS.get(i)),
                        Map.of("points", next.points().get(i))));
            }
        }
        return changes;
    }

    List<Change> deletes() {
        return pupils.isEmpty() ? List.of() : List.of(new Change(Op.DELETE, "pupil", List.of(number()), Map.of()));
    }
}
