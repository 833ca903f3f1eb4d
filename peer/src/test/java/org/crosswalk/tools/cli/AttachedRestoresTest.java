package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** North is restored from a backup that has commits which attach had yet to read. */
class AttachedRestoresTest extends WithLikeCampuses {
    /** Each of three students gets the next one's id. */
    private static final String RELOAD = """
            CREATE TEMPORARY TABLE s AS TABLE student; CREATE TEMPORARY TABLE e AS TABLE exam;
            UPDATE s SET id = id % 3 + 1; UPDATE e SET student = student % 3 + 1;
            TRUNCATE student, exam; INSERT INTO student TABLE s; INSERT INTO exam TABLE e; DROP TABLE s, e;""";

    @Test
    void anInsertIsFoundUnderTheIdThatAReloadHasGivenIt() throws Exception {
        vouchesForChangedRows = true;
        north("ALTER TABLE student ADD account text;" + student("S1", "Ann"));
        backUpAfter(student("S2", "Bob") + "UPDATE student SET account = name, by_north = 'first'");
        north("TRUNCATE student, exam RESTART IDENTITY;" + student("S2", "Bob") + student("S1", "Ann")
                + "UPDATE student SET by_north = name");

        sendAndRestore();

        awaitAtBoth(EXAMS, "S1|Ann|1|Ann", "S2|Bob|1|Bob");
        assertThat(north("SELECT id, name, account, by_north FROM student ORDER BY 1; TABLE crosswalk.held"))
                .isEqualTo("1|Bob|Bob|Bob\n2|Ann|Ann|Ann");
    }

    @Test
    void numbersThatTheBackupHasExchangedAreNotExchangedAgain() throws Exception {
        north("ALTER TABLE student ADD account text;" + student("S1", "Ann") + student("S2", "Bob")
                + "UPDATE student SET account = name");
        backUpAfter(
                "UPDATE student SET number = 'S3' WHERE number = 'S2'; UPDATE student SET number = 'S2' WHERE number = 'S1'");
        south("UPDATE exam SET by_south = name");

        sendAndRestore();

        awaitAtBoth(EXAMS, "S2|Ann|1|Ann", "S3|Bob|1|Bob");
        assertThat(
                        north(
                                "SELECT account, e.by_south FROM student s JOIN exam e ON student = s.id ORDER BY number; TABLE crosswalk.held; TABLE crosswalk.orphaned"))
                .isEqualTo("Ann|Ann\nBob|Bob");
    }

    @Test
    void aKeyThatTheBackupHasPassedOnIsNotPassedOnAgain() throws Exception {
        north("INSERT INTO guest (number, name) VALUES ('S1', 'Ann')");
        backUpAfter(
                "UPDATE guest SET number = 'S7'; INSERT INTO guest (number, name) VALUES ('S1', 'Bob'); UPDATE guest SET remark = name");

        sendAndRestore();

        awaitAtBoth(GUESTS, "S1|Bob||", "S7|Ann||");
        assertThat(north("SELECT remark FROM guest ORDER BY number; TABLE crosswalk.held"))
                .isEqualTo("Bob\nAnn");
    }

    @Test
    void whatARestoreHasFetchedIsNoLongerForgotten() throws Exception {
        vouchesForChangedRows = true;
        north("INSERT INTO guest (number, name, by_north) VALUES ('S1', 'first', 'the same')");
        backUpAfter("UPDATE guest SET name = 'second'");
        sendAndRestore();
        stopAttach("north");

        north("SELECT pg_drop_replication_slot(slot) FROM crosswalk.state");
        north("UPDATE guest SET name = 'third'");
        attach("north");

        assertThat(registry.rows("north", "SELECT name FROM guest")).containsExactly("third");
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 0", "2, 0", "0, 1", "0, 2"})
    void idsThatTheBackupHasPassedOnAreNotPassedOnAgainWithoutTheStream(int reloadsSentWithIt, int laterReloads)
            throws Exception {
        vouchesForChangedRows = true;
        north("ALTER TABLE student ADD account text;" + student("S1", "Ann") + student("S2", "Bob"));
        attach("north");
        south(
                "INSERT INTO student (id, number, name) VALUES (7, 'S3', 'Cy'); INSERT INTO exam (id, student, term, name) VALUES (7, 7, 1, 'Cy')");
        awaitRows("north", "SELECT count(*) FROM exam", "3");
        stopAttach("north");
        north("UPDATE student SET account = name, by_north = CASE name WHEN 'Cy' THEN NULL ELSE 'first' END");
        backUpAfter("UPDATE student SET by_north = 'late' WHERE name = 'Bob';" + RELOAD);
        north("UPDATE crosswalk.state SET event = '0-0'; UPDATE student SET by_north = 'between' WHERE name = 'Ann';"
                + RELOAD.repeat(reloadsSentWithIt));
        attach("north");
        stopAttach("north");
        north("UPDATE student SET by_north = 'later' WHERE name = 'Ann';" + RELOAD.repeat(laterReloads));
        attach("north");
        stopAttach("north");
        restore();
        north("UPDATE crosswalk.state SET event = '0-0'");
        attach("north");

        awaitAtBoth(EXAMS, "S1|Ann|1|Ann", "S2|Bob|1|Bob", "S3|Cy|1|Cy");
        assertThat(north("SELECT name, account, by_north FROM student ORDER BY 1; TABLE crosswalk.held"))
                .isEqualTo("Ann|Ann|later\nBob|Bob|late\nCy|Cy|");
    }

    private void backUpAfter(String statements) throws Exception {
        attach("north");
        registry.ok("wait");
        stopAttach("north");
        north(statements);
        backUp();
    }

    private void sendAndRestore() throws Exception {
        attach("north");
        stopAttach("north");
        restore();
        attach("north");
    }

    @Test
    void aSequenceWithAStepGoesOnAfterTheIdsThatItHadGiven() throws Exception {
        backUpAfter("ALTER SEQUENCE student_id_seq INCREMENT 10");
        north(student("S1", "Ann") + student("S2", "Bob"));

        sendAndRestore();

        assertThat(north("SELECT nextval('student_id_seq')")).isEqualTo("21");
    }
}
