package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.await;

import java.sql.Connection;
import java.sql.Statement;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The peer no longer has the steps that would tell which row is which. */
class AttachedAfterLongStopTest extends WithLikeCampuses {
    private static final String EDITS =
            "UPDATE guest SET by_north = 'late'; COMMIT; INSERT INTO visit (guest, term) VALUES ('S1', 1)";
    private static final String RETYPE = "DELETE FROM guest; INSERT INTO guest (number, name) VALUES ('S1', 'Ann')";
    private static final String ALL =
            "SELECT g.name, g.by_north, remark, term FROM guest g LEFT JOIN visit ON guest = number";

    @BeforeEach
    void stopWithAnn() throws Exception {
        south("INSERT INTO guest (number, name) VALUES ('S1', 'Ann')");
        attach("north");
        north("UPDATE guest SET remark = 'of the first'");
        stopForLong();
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT", EDITS, "DELETE FROM guest"})
    void aLaterRowWithTheSameValuesGetsNothingOfTheFirst(String waiting) throws Exception {
        south("DELETE FROM guest");
        south("INSERT INTO guest (number, name) VALUES ('S1', 'Ann')");

        assertThatAnnHasNothingAfter(waiting);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT", EDITS, "DELETE FROM guest"})
    void aRowThatOneTransactionRetypesGetsNothingOfTheFirst(String waiting) throws Exception {
        south(RETYPE);

        assertThatAnnHasNothingAfter(waiting);
    }

    @Test
    void aSuccessorTakesNothingOfTheFirstAlongToAnotherKey() throws Exception {
        south("DELETE FROM guest; INSERT INTO guest (number, name) VALUES ('S1', 'Bob')");
        south("UPDATE guest SET number = 'S2'");
        attach("north");

        assertThat(north(ALL)).isEqualTo("Bob|||");
    }

    @Test
    void aRowWhoseRetypingIsUndoneIsTheSame() throws Exception {
        registry.ok("undo", registry.commit("south", "BEGIN; " + RETYPE + "; COMMIT"));

        assertThatAnnHasAll();
    }

    private void assertThatAnnHasNothingAfter(String waiting) throws Exception {
        north(waiting);
        attach("north");

        assertThat(north(ALL)).isEqualTo("Ann|||");
        assertThat(north("SELECT count(*) FROM crosswalk.orphaned")).isEqualTo(waiting.equals(EDITS) ? "2" : "0");
        assertThat(north("SELECT cells ->> 'remark' FROM crosswalk.set_aside"))
                .isEqualTo(waiting.startsWith("DELETE") ? "" : "of the first");
    }

    @Test
    void aRowWhoseDeleteIsUndoneIsTheSame() throws Exception {
        registry.ok("undo", registry.commit("south", "DELETE FROM guest"));
        south("UPDATE guest SET by_south = 'back'");

        assertThatAnnHasAll();
    }

    @Test
    void aRowThatGetsItsKeyBackIsTheSame() throws Exception {
        south("UPDATE guest SET number = 'S2'");
        south("UPDATE guest SET number = 'S1'");

        assertThatAnnHasAll();
    }

    @ParameterizedTest
    @ValueSource(strings = {"student SET number = 'S2'", "student SET id = 8", "exam SET id = 8"})
    void aRowWithAnIdIsTheSameAfterANewNameOrIdAtItsHome(String change) throws Exception {
        north("ALTER TABLE student ADD remark text; ALTER TABLE exam ADD remark text");
        south(
                "INSERT INTO student (id, number, name) VALUES (7, 'S1', 'Ann'); INSERT INTO exam (id, student, term) VALUES (7, 7, 1)");
        attach("north");
        awaitRows("north", EXAMS, "S1|Ann|1|");
        north("UPDATE student SET remark = 'hers'; UPDATE exam SET remark = 'its'");
        stopForLong();

        south("UPDATE " + change);
        north("UPDATE exam SET by_north = 'late'");
        attach("north");

        assertThat(north("SELECT s.remark, e.remark, e.by_north FROM student s, exam e; TABLE crosswalk.orphaned"))
                .isEqualTo("hers|its|late");
    }

    @Test
    void aWaitingEditReachesAnExamThatHasGotAnotherTerm() throws Exception {
        aRowWithAnIdIsTheSameAfterANewNameOrIdAtItsHome("exam SET term = 2");
    }

    @Test
    void aWaitingEditReachesAStudentWhoHasGotAnotherNumber() throws Exception {
        enterAStudentAndStop("ALTER TABLE student ADD remark text");
        south("UPDATE student SET number = 'S2'");
        north("UPDATE student SET by_north = 'late'");
        attach("north");

        assertThat(north("SELECT number, by_north FROM student; TABLE crosswalk.orphaned"))
                .isEqualTo("S2|late");
    }

    @Test
    void aWaitingEditReachesAVisitWhoseGuestHasGotAnothersNumber() throws Exception {
        south(
                "INSERT INTO guest (number, name) VALUES ('S2', 'Bob'); INSERT INTO visit (guest, term, name) SELECT number, 1, name FROM guest");
        attach("north");
        stopForLong();
        south("UPDATE visit SET by_south = name");
        south("""
                UPDATE guest SET number = 'aside' WHERE name = 'Ann'; UPDATE guest SET number = 'S1' WHERE name = 'Bob';
                UPDATE guest SET number = 'S2' WHERE name = 'Ann'""");
        north("UPDATE visit SET by_north = name");
        attach("north");

        assertThat(north("SELECT guest, name, by_north FROM visit ORDER BY 1; TABLE crosswalk.orphaned"))
                .isEqualTo("S1|Bob|Bob\nS2|Ann|Ann");
    }

    @Test
    void aRowThatGetsYetAnotherKeyDuringTheComparisonIsTheSame() throws Exception {
        south("UPDATE guest SET number = 'S2'");
        try (Connection application = postgres.connect("north");
                Statement statement = application.createStatement()) {
            statement.execute("BEGIN; SELECT FROM guest FOR UPDATE");
            startAttach("north");
            awaitAWaitForALock();
            south("UPDATE guest SET number = 'S3'");
            awaitAtPeer("north", "SELECT number FROM guest", "S3");
            // It asks the history again at each try.
            String earlier = awaitAWaitForALock();
            await("it has tried again", () -> !awaitAWaitForALock().equals(earlier));
        }

        awaitRows("north", "SELECT number, remark FROM guest", "S3|of the first");
    }

    /** Gives the time at which that statement began. */
    private String awaitAWaitForALock() throws Exception {
        String[] began = {""};
        await("attach waits for the row", () -> {
            began[0] = north("SELECT query_start FROM pg_stat_activity WHERE wait_event_type = 'Lock'");
            return !began[0].isEmpty();
        });
        return began[0];
    }

    @Test
    void aNewcomerWithHerNumberGetsNoneOfHerUnsharedColumns() throws Exception {
        enterAStudentAndStop("ALTER TABLE student ADD remark text; ALTER TABLE exam ADD remark text");
        north("UPDATE student SET remark = 'hers'; UPDATE exam SET remark = 'its'");
        passHerNumberToBob();

        assertThat(north("SELECT s.name, s.remark, e.remark FROM student s, exam e"))
                .isEqualTo("Bob||");
    }

    @ParameterizedTest
    @CsvSource({"student, id = 1", "exam, student = 1"})
    void norIfTheDatabaseRefusesHimAtFirst(String table, String rule) throws Exception {
        enterAStudentAndStop("ALTER TABLE student ADD remark text; ALTER TABLE exam ADD remark text");
        north("UPDATE student SET remark = 'hers'; UPDATE exam SET remark = 'its'");
        north("ALTER TABLE " + table + " ADD CONSTRAINT only_hers CHECK (" + rule + ")");
        passHerNumberToBob();
        awaitHeld(1);

        north("ALTER TABLE " + table + " DROP CONSTRAINT only_hers");
        awaitHeld(0);

        assertThat(north("SELECT s.name, s.remark, e.remark FROM student s, exam e"))
                .isEqualTo("Bob||");
    }

    @Test
    void norDoesARefusedSuccessorUnderHerKey() throws Exception {
        north("ALTER TABLE guest ADD CONSTRAINT only_her CHECK (name = 'Ann')");
        south("DELETE FROM guest; INSERT INTO guest (number, name) VALUES ('S1', 'Bob')");
        attach("north");
        awaitHeld(1);

        north("ALTER TABLE guest DROP CONSTRAINT only_her");
        awaitHeld(0);

        assertThat(north(ALL)).isEqualTo("Bob|||");
    }

    @Test
    void norHerUnsharedChildren() throws Exception {
        enterAStudentAndStop("CREATE TABLE invoice (student integer REFERENCES student ON UPDATE CASCADE)");
        north("INSERT INTO invoice SELECT id FROM student");
        passHerNumberToBob();

        assertThat(north("SELECT name FROM student JOIN invoice ON student = id"))
                .isEqualTo("Ann");
        north("DELETE FROM invoice");
        awaitRows("north", EXAMS, "S1|Bob|1|");
    }

    private void enterAStudentAndStop(String unshared) throws Exception {
        north(unshared);
        south(
                "INSERT INTO student (id, number, name) VALUES (7, 'S1', 'Ann'); INSERT INTO exam (id, student, term) VALUES (7, 7, 1)");
        attach("north");
        awaitRows("north", EXAMS, "S1|Ann|1|");
        stopForLong();
    }

    private void passHerNumberToBob() throws Exception {
        south("DELETE FROM student");
        south(
                "INSERT INTO student (id, number, name) VALUES (8, 'S1', 'Bob'); INSERT INTO exam (id, student, term) VALUES (8, 8, 1)");
        attach("north");
    }

    private void assertThatAnnHasAll() throws Exception {
        north(EDITS);
        attach("north");
        assertThat(north(ALL)).isEqualTo("Ann|late|of the first|1");
    }
}
