package org.crosswalk.lab.faults;

import java.util.List;
import java.util.stream.LongStream;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * A sheet of grades as one entry wrote it. Every row carries the entry's number, so any read tells which entries it shows.
 *
 * @param id the number of the entry that opened it
 * @param tooHigh whether a mark is over 100
 * @param booking null unless the ring is tangled
 */
record Sheet(
        long id,
        long entry,
        String course,
        int size,
        boolean tooHigh,
        @Nullable Booking booking) {
    /** The key of the sheet's room, and the one that it had before this entry. */
    record Booking(long room, long formerRoom) {}

    /** The columns that the rows of sheets and grades share, then that of sheets, and those of grades. */
    static final int ID = 0;

    static final int HOME = 1;
    static final int ENTRY = 2;
    static final int COURSE = 3;
    static final int SHEET = 3;
    static final int MARK = 4;
    static final int REMARK = 5;

    private static final int MOST_GRADES = 100;

    static long number(List<Value> row, int column) {
        return ((Value.Int) row.get(column)).value();
    }

    static List<Value> key(long id) {
        return List.of(new Value.Int(id));
    }

    /** The id of a grade's sheet. */
    static long of(long grade) {
        return grade / MOST_GRADES;
    }

    int home() {
        return Entry.origin(id);
    }

    List<Value> row() {
        return List.of(new Value.Int(id), new Value.Int(home()), new Value.Int(entry), new Value.Text(course));
    }

    Timetable.Section section() {
        return new Timetable.Section(course, id / Ring.MOST_CAMPUSES % Timetable.TERMS);
    }

    List<Value> roomRow(long room) {
        return List.of(new Value.Int(room), new Value.Int(home()), new Value.Int(entry), new Value.Int(id));
    }

    long[] grades() {
        return LongStream.range(0, size).map(place -> id * MOST_GRADES + place).toArray();
    }

    List<Value> gradeRow(long grade, Value remark) {
        long mark = tooHigh && grade % MOST_GRADES == 0 ? 104 : (entry / Ring.MOST_CAMPUSES * 7 + grade) % 101;
        return List.of(
                new Value.Int(grade),
                new Value.Int(home()),
                new Value.Int(entry),
                new Value.Int(id),
                new Value.Int(mark),
                remark);
    }
}
