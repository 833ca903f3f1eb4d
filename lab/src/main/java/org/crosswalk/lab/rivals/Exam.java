package org.crosswalk.lab.rivals;

import java.util.List;

/** The one kind of row. Its id decides its other cells, so a check needs no record of what was sent. */
record Exam(long id) {
    static String table(String gradeColumn) {
        return "CREATE TABLE exam (id BIGINT PRIMARY KEY, student BIGINT NOT NULL, course TEXT NOT NULL, " + gradeColumn
                + " BIGINT NOT NULL);";
    }

    /** Each peer has its own name for the grade, so every hop translates. */
    static String gradeColumn(int peer) {
        return "grade" + peer;
    }

    long student() {
        return id * 7_919 % 100_003;
    }

    String course() {
        return "COURSE-" + id / 100 % 1_000;
    }

    long grade() {
        return id * 31 % 101;
    }

    List<String> cells() {
        return List.of(Long.toString(id), Long.toString(student()), course(), Long.toString(grade()));
    }
}
