package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Each campus gives its own ids to the other's students and exams. */
class HistoryOfMergedRowsTest extends WithOwnNetwork {
    private static final String SCHEMA = """
            CREATE TABLE student (id INTEGER PRIMARY KEY, number TEXT NOT NULL UNIQUE, name TEXT);
            CREATE TABLE course (id INTEGER PRIMARY KEY, code TEXT NOT NULL UNIQUE);
            CREATE TABLE exam (id INTEGER PRIMARY KEY, student INTEGER NOT NULL REFERENCES student,
              course INTEGER NOT NULL REFERENCES course, grade INTEGER, UNIQUE (student, course));""";
    private static final String MAPPING = """
            mapping %1$s_exams: %1$s.student(id: s, number: n, name: a), %1$s.course(id: c, code: k), %1$s.exam(student: s, course: c, grade: g)
              -> %2$s.student(id: p, number: n, name: a), %2$s.course(id: d, code: k), %2$s.exam(id: e, student: p, course: d, grade: g).""";

    @Test
    void aVisitorsCorrectionStaysListedWhenSheGetsAnId() throws Exception {
        campus("north", SCHEMA);
        campus("south", SCHEMA);
        start(MAPPING.formatted("north", "south"), MAPPING.formatted("south", "north"));
        registry.commit("north", """
                INSERT INTO student VALUES (1, 'N1', 'Ada'), (2, 'N2', 'Bo');
                INSERT INTO course VALUES (1, 'LAW');
                INSERT INTO exam VALUES (3, 2, 1, 2)""");
        registry.commit("north", "UPDATE exam SET student = 1");
        String correction = registry.commit(
                "south",
                "BEGIN; UPDATE student SET name = 'Adah'; INSERT INTO exam SELECT 54, student, course, 4 FROM exam; COMMIT");

        registry.commit("south", "BEGIN; DELETE FROM exam; INSERT INTO student (id, number) VALUES (53, 'N1'); COMMIT");

        assertThat(registry.ok("history", "south", "student")).contains(correction);
    }
}
