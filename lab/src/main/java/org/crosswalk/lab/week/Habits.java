package org.crosswalk.lab.week;

import java.util.function.ToDoubleFunction;

/**
 * What the clerks enter.
 *
 * @param popularity draws one of a campus's courses
 * @param mostGrades of a student, before the week begins
 * @param shares of the everyday edits, for each kind
 * @param inSingles the share of edits that are a transaction by themselves
 * @param conflicts the share of edits that a rival meets
 */
record Habits(
        Zipf popularity,
        int mostGrades,
        ToDoubleFunction<Kind> shares,
        double inSingles,
        int smallestSheet,
        int largestSheet,
        double conflicts) {
    /** No student takes a course twice, which flattens the top, so courses are drawn more steeply than 0.8. */
    static final Habits STANDARD =
            new Habits(new Zipf(Registers.COURSES, 1.0), 24, kind -> kind.share, 0.2, 20, 200, 0.01);
}
