package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** South has written a remark on north's Ann. Then no log tells what north's database does with her number. */
class AttachedWithoutTheLogTest extends WithLikeCampuses {
    private static final String LOSE_THE_LOG = "SELECT pg_drop_replication_slot(slot) FROM crosswalk.state; COMMIT;";

    private String table = "guest";

    @ParameterizedTest
    @ValueSource(strings = {"guest", "student"})
    void aNumberThatPassesOnStopsAttachUntilThatIsRepeatedWithTheLog(String name) throws Exception {
        table = name;
        attachAfter(LOSE_THE_LOG + "UPDATE # SET number = 'S7'; INSERT INTO # (number, name) VALUES ('S1', 'Bob')");

        assertThatTheNumberCanStillBePassedOn();
    }

    @Test
    void soDoesOneThatAReloadPassesOn() throws Exception {
        attachAfter("TRUNCATE # CASCADE; INSERT INTO # (number, name) VALUES ('S1', 'Bob'), ('S7', 'Ann')");

        assertThatTheNumberCanStillBePassedOn();
    }

    private void assertThatTheNumberCanStillBePassedOn() throws Exception {
        String renumber = "UPDATE # SET number = '%s' WHERE name = '%s';";
        takeBackAndRepeat(
                renumber.formatted("spare", "Bob") + renumber.formatted("S1", "Ann"),
                renumber.formatted("S7", "Ann") + renumber.formatted("S1", "Bob"));
        awaitAtBoth(people(), "S1|Bob|", "S7|Ann|remark");
    }

    @Test
    void aCorrectionThatLooksTheSameKeepsOthersEdits() throws Exception {
        attachAfter(LOSE_THE_LOG + "UPDATE # SET name = 'Bob'; INSERT INTO # (number, name) VALUES ('S7', 'Ann')");

        String rename = "UPDATE # SET name = '%s' WHERE number = 'S1'";
        takeBackAndRepeat(rename.formatted("Ann"), rename.formatted("Bob"));
        awaitAtBoth(people(), "S1|Bob|remark", "S7|Ann|");
    }

    @Test
    void aPlainCorrectionStopsNothing() throws Exception {
        attachAfter(LOSE_THE_LOG + "UPDATE # SET name = 'Anne'; INSERT INTO # (number, name) VALUES ('S7', 'Bob')");

        awaitAtBoth(people(), "S1|Anne|remark", "S7|Bob|");
    }

    @Test
    void norDoValuesThatSeveralRowsHad() throws Exception {
        north("INSERT INTO guest (number, name) VALUES ('S2', 'Ann')");
        attachAfter(LOSE_THE_LOG
                + "UPDATE # SET name = 'Bob' WHERE number = 'S1'; INSERT INTO # (number, name) VALUES ('S7', 'Ann')");

        awaitAtBoth(people(), "S1|Bob|remark", "S2|Ann|", "S7|Ann|");
    }

    @Test
    @ExpectedToFail("it leaves the same table as a corrected name does")
    void aDeletedRowsEditsDoNotPassToItsSuccessor() throws Exception {
        attachAfter(LOSE_THE_LOG + "DELETE FROM #; INSERT INTO # (number, name) VALUES ('S1', 'Bob')");

        assertThat(registry.rows("south", people())).doesNotContain("S1,Bob,remark");
    }

    @Test
    @ExpectedToFail("it leaves the same table as a delete and an insert do")
    void othersEditsFollowANewNumber() throws Exception {
        attachAfter(LOSE_THE_LOG + "UPDATE # SET number = 'S7'");

        assertThat(registry.rows("south", "SELECT name, by_south FROM guest")).containsExactly("Ann,remark");
    }

    /** A # in the statements stands for the table. */
    private void attachAfter(String statements) throws Exception {
        run("INSERT INTO # (number, name) VALUES ('S1', 'Ann')");
        attach("north");
        registry.ok("wait");
        stopAttach("north");
        south("UPDATE " + table + " SET by_south = 'remark' WHERE number = 'S1'");
        run(statements);
        attach("north");
        registry.ok("wait");
    }

    private void takeBackAndRepeat(String back, String again) throws Exception {
        awaitEnd("has the values of (S1) under (S7)");
        assertThat(registry.rows("south", people())).containsExactly("S1,Ann,remark");
        stopAttach("north");
        run(back);
        attach("north");
        run(again);
    }

    private void run(String statements) throws Exception {
        north(statements.replace("#", table));
    }

    private String people() {
        return "SELECT number, name, by_south FROM " + table + " ORDER BY 1";
    }
}
