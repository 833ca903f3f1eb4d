package org.crosswalk.lab.faults;

import static org.crosswalk.lab.faults.Sheet.key;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/**
 * One transaction that a clerk sends. Each also writes its number to the origin's tally, which no mapping reads.
 *
 * @param number tells its origin, and grows with each entry of that origin
 */
record Entry(long number, Deed deed) {
    sealed interface Deed {}

    /** Opens a sheet, or gives all its grades new marks. */
    record Write(Sheet sheet) implements Deed {}

    record Remove(Sheet sheet) implements Deed {}

    /** Any campus that has a grade may do this, so remarks conflict. */
    record Remark(long grade) implements Deed {}

    record Publish(String course) implements Deed {}

    record Withdraw(String course, long id) implements Deed {}

    /** Gives a section its real id. */
    record Schedule(Timetable.Section section) implements Deed {}

    record Cancel(Timetable.Section section, long id) implements Deed {}

    static int origin(long number) {
        return (int) (number % Ring.MOST_CAMPUSES);
    }

    List<Edit> edits(Peer peer) {
        Table sheets = table(peer, "sheet");
        Table grades = table(peer, "grade");
        Table catalogue = table(peer, "catalogue");
        Value self = new Value.Int(number);
        List<Edit> edits = new ArrayList<>();
        switch (deed) {
            case Write(Sheet sheet)
            when sheet.id() == number -> {
                edits.add(new Edit.Insert(sheets, cells(sheet.row())));
                for (long grade : sheet.grades()) {
                    edits.add(new Edit.Insert(grades, cells(sheet.gradeRow(grade, Value.NULL))));
                }
            }
            case Write(Sheet sheet) -> {
                edits.add(new Edit.Update(sheets, key(sheet.id()), Map.of(Sheet.ENTRY, self)));
                for (long grade : sheet.grades()) {
                    Value mark = sheet.gradeRow(grade, Value.NULL).get(Sheet.MARK);
                    edits.add(new Edit.Update(grades, key(grade), Map.of(Sheet.ENTRY, self, Sheet.MARK, mark)));
                }
            }
            case Remove(Sheet sheet) -> {
                edits.add(new Edit.Delete(sheets, key(sheet.id())));
                for (long grade : sheet.grades()) {
                    edits.add(new Edit.Delete(grades, key(grade)));
                }
            }
            case Remark(long grade) -> edits.add(new Edit.Update(grades, key(grade), Map.of(Sheet.REMARK, self)));
            case Publish(String course) ->
                edits.add(new Edit.Insert(catalogue, cells(List.of(self, new Value.Text(course)))));
            case Withdraw withdrawal -> edits.add(new Edit.Delete(catalogue, key(withdrawal.id())));
            case Schedule _, Cancel _ -> {}
        }
        edits.addAll(Timetable.edits(this, peer));
        edits.add(new Edit.Upsert(table(peer, "tally"), cells(List.of(new Value.Int(0), self))));
        return edits;
    }

    static Table table(Peer peer, String name) {
        return Objects.requireNonNull(peer.tables().get(name));
    }

    static Map<Integer, Value> cells(List<Value> row) {
        Map<Integer, Value> cells = new HashMap<>();
        row.forEach(value -> cells.put(cells.size(), value));
        return cells;
    }
}
