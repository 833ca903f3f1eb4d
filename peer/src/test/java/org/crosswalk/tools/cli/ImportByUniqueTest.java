package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A sheet changes only the rows that it names, and none of its cells is dropped. */
class ImportByUniqueTest extends WithOwnNetwork {
    private static final String SITTINGS = "SELECT * FROM sitting ORDER BY script";

    @BeforeEach
    void enrol() throws Exception {
        campus("north", """
                CREATE TABLE student (id SERIAL PRIMARY KEY, number TEXT UNIQUE, faculty TEXT DEFAULT 'Law', card TEXT, UNIQUE (faculty, card));
                CREATE TABLE sitting (student INTEGER, attempt INTEGER DEFAULT 1, script TEXT UNIQUE, grade INTEGER, PRIMARY KEY (student, attempt));
                CREATE TABLE remark (id INTEGER PRIMARY KEY, student INTEGER, attempt INTEGER,
                  FOREIGN KEY (student, attempt) REFERENCES sitting ON UPDATE CASCADE);""");
        start();
        registry.ok("sql", "north", """
                INSERT INTO student VALUES (1, '007', 'Law', '0042');
                INSERT INTO sitting VALUES (1, 1, 'K1', 4);
                INSERT INTO remark VALUES (1, 1, 1)""");
    }

    @Test
    void aNewRowDoesNotTakeTheKeyOfAnother() throws Exception {
        assertThat(registry.failure(
                        "import", "north", "sitting", sheet("student,script,grade", "2,K3,5", "1,K2,8"), "--upsert"))
                .contains("line 3", "already exists", "a key of its own");
        assertThat(registry.failure(
                        "import", "north", "sitting", sheet("student,script,grade", "2,K3,5", "2,K4,8"), "--upsert"))
                .contains("already exists");
        assertThat(registry.rows("north", SITTINGS)).containsExactly("1,1,K1,4");

        registry.ok("import", "north", "sitting", sheet("student,script,grade", "2,K3,5", "1,K1,6"), "--upsert");
        assertThat(registry.rows("north", SITTINGS)).containsExactly("1,1,K1,6", "2,1,K3,5");
    }

    @Test
    void aColumnOfTheKeyIsChangedLikeAnyOther() throws Exception {
        registry.ok("import", "north", "sitting", sheet("script,attempt,grade", "K1,2,9"), "--upsert");

        assertThat(registry.rows("north", SITTINGS)).containsExactly("1,2,K1,9");
        assertThat(registry.rows("north", "SELECT attempt FROM remark")).containsExactly("2");
    }

    @Test
    void aSpoiltNumberIsRefusedInEveryUniqueRule() throws Exception {
        assertThat(registry.failure("import", "north", "student", sheet("number,faculty", "7,Art")))
                .contains("'007'");
        assertThat(registry.failure("import", "north", "student", sheet("id,number", "2,7"), "--upsert"))
                .contains("'007'");
        assertThat(registry.failure("import", "north", "student", sheet("number,card", "S2,42")))
                .contains("'0042'");
        assertThat(registry.rows("north", "SELECT number FROM student")).containsExactly("007");

        registry.ok("import", "north", "student", sheet("number,faculty,card", "8,Art,42"));
    }
}
