package org.crosswalk.lab.faults;

import java.util.List;
import java.util.stream.LongStream;
import org.crosswalk.value.Value;

/**
 * A sheet of grades as one entry wrote it. Every row carries the entry's number, so any read tells which entries it shows.
 *
 * @param id the number of the entry that opened it
 * @param tooHigh whether a mark is over 100
 */
record Sheet(long id, long entry, String course, int size, boolean tooHigh) {
    /** The columns that the rows of sheets and grades share, and those of grades alone. */
    static final int ID = 0;

    static final int HOME = 1;
    static final int ENTRY = 2;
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

    int home() {
        return Entry.origin(id);
    }

    List<Value> row() {
        return List.of(new Value.Int(id), new Value.Int(home()), new Value.Int(entry), new Value.Text(course));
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
