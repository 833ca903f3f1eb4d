package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** North's database has taken a slip back, and its peer has not heard that yet. Meanwhile south rightly uses that name. */
class AttachedNamesakesTest extends WithLikeCampuses {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCorrectedNumberLeavesItsOwnerAlone(boolean isSlipSent) throws Exception {
        slip(isSlipSent, student("S1", "Bob"), "UPDATE student SET number = 'N1'", student("S1", "Ann"));
        awaitAtBoth(EXAMS, "N1|Bob|1|Bob", "S1|Ann|1|Ann");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeletedSlipHidesNobody(boolean isSlipSent) throws Exception {
        slip(isSlipSent, student("S1", "Bob"), "DELETE FROM student", student("S1", "Ann"));
        awaitAtBoth(EXAMS, "S1|Ann|1|Ann");
    }

    @Test
    void aCorrectedKeyLeavesItsOwnerAlone() throws Exception {
        slip(
                false,
                "INSERT INTO guest VALUES ('S1', 'Bob')",
                "UPDATE guest SET number = 'N1'",
                "INSERT INTO guest VALUES ('S1', 'Ann')");
        awaitAtBoth(GUESTS, "N1|Bob||", "S1|Ann||");
    }

    @Test
    void aWaitingInsertOverridesNoValueOfHigherRank() throws Exception {
        enterOneExamAtBoth("north", "south");
    }

    @Test
    void aWaitingInsertOverridesNoLaterValue() throws Exception {
        enterOneExamAtBoth("south", "north");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO student (number, name) VALUES ('S1', 'Anne')",
                "UPDATE student SET number = 'S1', name = 'Anne'",
                "DELETE FROM student; INSERT INTO student VALUES (1, 'S1', 'Anne')"
            })
    void aRowThatGetsAnUnseenOnesNameCompetesWithItAndOutlastsIt(String waiting) throws Exception {
        String name = "SELECT name FROM student WHERE number = 'S1'";
        north("INSERT INTO student (number, name) VALUES ('S0', 'Nan')");
        attach("north");
        stopAttach("north");
        north(waiting);
        south("INSERT INTO student (id, number, name) VALUES (50, 'S1', 'Ann')");
        attach("north");
        assertThat(north(name + "; TABLE crosswalk.held")).isEqualTo("Ann");

        south("DELETE FROM student WHERE id = 50");
        awaitRows("north", name, "Anne");
    }

    private void enterOneExamAtBoth(String stopped, String other) throws Exception {
        sql(other, "INSERT INTO student (number, name) VALUES ('S1', 'Ann')");
        attach(other);
        attach(stopped);
        awaitRows(stopped, "SELECT id FROM student", "1");
        stopAttach(stopped);
        sql(stopped, "INSERT INTO exam (student, term, name) VALUES (1, 1, 'early')");
        letAnHourPass(stopped);
        sql(
                other,
                "INSERT INTO exam (student, term, name) VALUES (1, 1, 'early'); COMMIT; UPDATE exam SET name = 'regraded'");
        awaitAtPeer(stopped, "SELECT name FROM exam", "regraded");
        attach(stopped);

        assertThat(sql(stopped, EXAMS)).isEqualTo("S1|Ann|1|regraded");
    }

    private void slip(boolean isSent, String slip, String correction, String atSouth) throws Exception {
        attach("north");
        attach("south");
        registry.ok("offline", "south");
        if (isSent) {
            north(slip);
            awaitAtPeer("north", "SELECT name FROM student", "Bob");
        }
        stopAttach("north");
        north(isSent ? "" : slip);
        north(correction);
        sql("south", atSouth);
        awaitAtPeer("south", "SELECT name FROM student UNION SELECT name FROM guest", "Ann");
        registry.ok("online", "south");
        awaitAtPeer("north", "SELECT name FROM student UNION SELECT name FROM guest", "Ann");
        attach("north");
        awaitHeld(0);
        assertThat(north("TABLE crosswalk.orphaned")).isEmpty();
    }
}
