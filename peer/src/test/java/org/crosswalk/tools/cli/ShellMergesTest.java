package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rows merge and part at the commit, so no statement before that may act on them as they were. */
class ShellMergesTest extends WithOwnNetwork {
    private static final String SCHEMA = """
            CREATE TABLE student (id INTEGER PRIMARY KEY, number TEXT NOT NULL UNIQUE);
            CREATE TABLE exam (student INTEGER REFERENCES student, course TEXT, PRIMARY KEY (student, course));""";

    @BeforeEach
    void visit() throws Exception {
        campus("north", SCHEMA);
        campus("south", SCHEMA);
        start("""
                mapping exams: north.student(id: s, number: n), north.exam(student: s, course: c)
                  -> south.student(id: p, number: n), south.exam(student: p, course: c).""");
        registry.commit("south", "INSERT INTO student VALUES (50, 'own'), (51, 'both')");
        registry.commit("north", """
                INSERT INTO student VALUES (7, 'visitor'), (8, 'both');
                INSERT INTO exam VALUES (7, 'L101'), (8, 'L101')""");
    }

    @Test
    void tidyingAfterAMergeOrAPartingIsRefused() {
        for (String first : List.of(
                "UPDATE student SET number = 'own' WHERE number = 'visitor'",
                "INSERT INTO student VALUES (52, 'new'); UPDATE student SET number = 'new' WHERE number = 'visitor'",
                "UPDATE student SET number = 'new' WHERE number = 'visitor'; INSERT INTO student VALUES (52, 'new')",
                "UPDATE student SET number = 'new' WHERE number = 'both'")) {
            assertThat(registry.failure(
                            "sql",
                            "south",
                            "BEGIN; " + first
                                    + "; DELETE FROM student WHERE id NOT IN (SELECT student FROM exam); COMMIT"))
                    .as(first)
                    .contains("later transaction");
        }
        assertThat(registry.rows("south", "SELECT number FROM student ORDER BY id"))
                .containsExactly("own", "both", "visitor");
    }

    @Test
    void aNewNumberThatMergesNothingHoldsNoStatementUp() {
        registry.ok(
                "sql",
                "south",
                "BEGIN; UPDATE student SET number = 'new' WHERE id = 50; INSERT INTO exam VALUES (50, 'A1'); SELECT * FROM exam; COMMIT");

        assertThat(registry.rows("south", "SELECT course FROM exam WHERE student = 50"))
                .containsExactly("A1");
    }
}
