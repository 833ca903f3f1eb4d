package org.crosswalk.lab.week;

/** A student's enrolment at one more campus during this run. An exam that is deleted before that shows there may rightly never show. */
final class NewVisit {
    final int campus;
    private long shownNanos = Long.MIN_VALUE;

    NewVisit(int campus) {
        this.campus = campus;
    }

    void noteShown(long nanos) {
        shownNanos = nanos;
    }

    boolean showedAfter(long nanos) {
        return shownNanos > nanos;
    }
}
