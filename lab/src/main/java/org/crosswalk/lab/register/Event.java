package org.crosswalk.lab.register;

import java.util.List;
import java.util.Set;
import org.crosswalk.model.value.Value;

/**
 * An edit, with what its author saw. An entry is known by the number of the event that has entered it.
 *
 * @param row the entries that showed as the edited row
 * @param parents for an exam, those of the student and the course that it has afterwards
 * @param children the exams that showed under the row
 * @param heard the transactions of which the author had heard, this one included
 * @param joinsAnother whether it enters a row that another peer has entered unseen
 * @param wasEnrolled whether the student was visiting
 */
record Event(
        int number,
        int transaction,
        String peer,
        Act act,
        List<Integer> row,
        List<List<Integer>> parents,
        List<Integer> children,
        Set<Integer> heard,
        boolean joinsAnother,
        boolean wasEnrolled) {
    private static final int FIRST_ID = 100;

    /** The id that it gives, if it gives one. */
    Value id() {
        return new Value.Int(FIRST_ID + number);
    }
}
