package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.crosswalk.tools.postgres.Consent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** South has written a remark on north's Ann. Then no log tells what north's database does with her number. */
class AttachedWithoutTheLogTest extends WithLikeCampuses {
    private static final String LOSE_THE_LOG = "SELECT pg_drop_replication_slot(slot) FROM crosswalk.state; COMMIT;";

    private static final String MOVED_VALUES = "has values of (S1) under (S7)";

    private String table = "guest";
    private String editAtSouth = "UPDATE # SET by_south = 'remark' WHERE number = 'S1'";

    @ParameterizedTest
    @ValueSource(strings = {"guest", "student"})
    void aNumberThatPassesOnWaitsUntilThatIsRepeatedWithTheLog(String name) throws Exception {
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
                MOVED_VALUES,
                renumber.formatted("spare", "Bob") + renumber.formatted("S1", "Ann"),
                renumber.formatted("S7", "Ann") + renumber.formatted("S1", "Bob"));
        awaitAtBoth(people(), "S1|Bob|", "S7|Ann|remark");
    }

    @Test
    void aCorrectionThatLooksTheSameKeepsOthersEdits() throws Exception {
        attachAfter(LOSE_THE_LOG + "UPDATE # SET name = 'Bob'; INSERT INTO # (number, name) VALUES ('S7', 'Ann')");

        String rename = "UPDATE # SET name = '%s' WHERE number = 'S1'";
        takeBackAndRepeat(MOVED_VALUES, rename.formatted("Ann"), rename.formatted("Bob"));
        awaitAtBoth(people(), "S1|Bob|remark", "S7|Ann|");
    }

    @Test
    void plainCorrectionsGoOnOnceTheAdministratorVouchesForThem() throws Exception {
        vouchesForChangedRows = true;
        north("INSERT INTO guest (number, name, by_north) VALUES ('S2', 'Bo', 'the same')");
        attachAfter(LOSE_THE_LOG + """
                UPDATE # SET name = 'Bob' WHERE number = 'S2'; UPDATE # SET by_north = 'late' WHERE number = 'S1';
                INSERT INTO # (number, name) VALUES ('S7', 'Cy')""");

        awaitAtBoth(people(), "S1|Ann|remark", "S2|Bob|", "S7|Cy|");
    }

    @Test
    void soDoesThatOfTheOnlyTextOfARowWithAnId() throws Exception {
        vouchesForChangedRows = true;
        attachBesideCyAfter("UPDATE # SET name = 'Anne' WHERE number = 'S1'");

        awaitAtBoth(people(), "S1|Anne|remark", "S2|Cy|");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM # WHERE number = 'S1'; INSERT INTO # (number, name) VALUES ('S1', 'Bob')",
                "DELETE FROM # WHERE number = 'S1'; INSERT INTO # (id, number, name) VALUES (2, 'S1', 'Bob')",
                "TRUNCATE # RESTART IDENTITY CASCADE; INSERT INTO # (number, name) VALUES ('S2', 'Cy'), ('S1', 'Bob')",
                "DELETE FROM #; SELECT setval('#_id_seq', 1, false); INSERT INTO # (number, name) VALUES ('S2', 'Cy'), ('S1', 'Bob')"
            })
    void aNewcomerWaitsWhateverHisId(String statements) throws Exception {
        attachBesideCyAfter(statements);

        awaitDoubt(OTHER_VALUES);
        assertThat(registry.rows("south", people())).contains("S1,Ann,remark");
    }

    @ParameterizedTest
    @ValueSource(strings = {LOSE_THE_LOG + "DELETE FROM #;", "TRUNCATE # CASCADE;"})
    void soDoesOneWhoSharesATextWithHer(String removal) throws Exception {
        String entry = "INSERT INTO # (number, name, by_north) VALUES ('S1', 'Ann', 'another Ann')";
        attachAfter(removal + entry);

        takeBackAndRepeat(OTHER_VALUES, "UPDATE # SET by_north = NULL", "DELETE FROM #;" + entry);
        awaitAtBoth(people(), "S1|Ann|");
    }

    @Test
    void newRowsAndRegradesStopNothing() throws Exception {
        north(student("S2", "Cy"));
        attachAfter(LOSE_THE_LOG + "UPDATE exam SET name = 'regraded';" + student("S3", "Di"));

        awaitAtBoth(EXAMS, "S2|Cy|1|regraded", "S3|Di|1|Di");
    }

    private void attachBesideCyAfter(String statements) throws Exception {
        table = "student";
        run("INSERT INTO # (number, name) VALUES ('S2', 'Cy')");
        attachAfter(LOSE_THE_LOG + statements);
    }

    @Test
    void valuesThatSeveralRowsHadAreNoSignOfANewNumber() throws Exception {
        vouchesForChangedRows = true;
        north("INSERT INTO guest (number, name, by_north) VALUES ('S2', 'Ann', 'the same')");
        attachAfter(LOSE_THE_LOG
                + "UPDATE # SET name = 'Bob' WHERE number = 'S2'; INSERT INTO # (number, name) VALUES ('S7', 'Ann')");

        awaitAtBoth(people(), "S1|Ann|remark", "S2|Bob|", "S7|Ann|");
    }

    @ParameterizedTest
    @ValueSource(strings = {"guest", "student"})
    void aDeletedRowsEditsDoNotPassToItsSuccessor(String name) throws Exception {
        table = name;
        String replace = "DELETE FROM #; INSERT INTO # (number, name) VALUES ('S1', 'Bob')";
        attachAfter(LOSE_THE_LOG + replace);

        takeBackAndRepeat(OTHER_VALUES, "UPDATE # SET name = 'Ann'", replace);
        awaitAtBoth(people(), "S1|Bob|");
    }

    @Test
    void norDoThoseOfACampusThatIsAway() throws Exception {
        run("INSERT INTO # (number, name) VALUES ('S1', 'Ann')");
        attach("north");
        registry.ok("wait");
        stopAttach("north");
        registry.ok("offline", "south");
        registry.ok("sql", "south", "UPDATE guest SET by_south = 'remark'");
        String replace = "DELETE FROM #; INSERT INTO # (number, name) VALUES ('S1', 'Bob')";
        run(LOSE_THE_LOG + replace);
        attach("north");
        registry.ok("online", "south");

        takeBackAndRepeat(OTHER_VALUES, "UPDATE # SET name = 'Ann'", replace);
        awaitAtBoth(people(), "S1|Bob|");
    }

    @Test
    void norDoesAChildThatIsOnItsWay() throws Exception {
        editAtSouth = "INSERT INTO visit (guest, term) VALUES ('S1', 1)";
        attachAfter(LOSE_THE_LOG + "DELETE FROM #; INSERT INTO # (number, name) VALUES ('S1', 'Bob')");

        awaitDoubt(OTHER_VALUES);
        assertThat(registry.rows("south", "SELECT g.name FROM guest g JOIN visit ON guest = number"))
                .containsExactly("Ann");
    }

    @Test
    void theAdministratorMaySayThatItWasACorrection() throws Exception {
        attachAfter(LOSE_THE_LOG + "UPDATE # SET name = 'Anne'");
        awaitDoubt("--pair-by-names");

        stopAttach("north");
        consents.add(Consent.PAIR_BY_NAMES);
        attach("north");

        awaitAtBoth(people(), "S1|Anne|remark");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                LOSE_THE_LOG + "UPDATE # SET number = 'S7'",
                LOSE_THE_LOG + "UPDATE # SET number = 'S7', by_north = 'late'",
                "TRUNCATE # CASCADE; INSERT INTO # (number, name) VALUES ('S7', 'Ann')",
                "DELETE FROM #; INSERT INTO # (number, name) VALUES ('S7', 'Ann'); INSERT INTO sitting (id) SELECT generate_series(1, 99)"
            })
    void othersEditsFollowANewNumber(String statements) throws Exception {
        attachAfter(statements);

        takeBackAndRepeat(MOVED_VALUES, "UPDATE # SET number = 'S1', by_north = NULL", "UPDATE # SET number = 'S7'");
        awaitAtBoth(people(), "S7|Ann|remark");
    }

    @Test
    void anEditOfAnotherRowAtTheOwnPeerIsNoSignOfARestore() throws Exception {
        north("INSERT INTO guest (number, name) VALUES ('S1', 'Ann'), ('S2', 'Bo')");
        attach("north");
        stopAttach("north");
        registry.commit("north", "UPDATE guest SET by_north = 'in the console' WHERE number = 'S2'");
        north(LOSE_THE_LOG + "UPDATE guest SET number = 'S7' WHERE number = 'S1'");
        attach("north");

        awaitDoubt(MOVED_VALUES);
    }

    @Test
    void norAreTheyDroppedWhereNothingTellsOfIt() throws Exception {
        attachAfter(LOSE_THE_LOG + "UPDATE # SET number = 'S7', name = 'Anne'");

        takeBackAndRepeat(
                "which has been edited elsewhere",
                "UPDATE # SET number = 'S1', name = 'Ann'",
                "UPDATE # SET number = 'S7', name = 'Anne'");
        awaitAtBoth(people(), "S7|Anne|remark");
    }

    @Test
    void norDoesAReloadThatGivesHerIdToANewRow() throws Exception {
        table = "student";
        vouchesForChangedRows = true;
        attachAfter(
                LOSE_THE_LOG
                        + "TRUNCATE # RESTART IDENTITY CASCADE; INSERT INTO # (number, name, by_north) VALUES ('S2', 'Bob', NULL), ('S1', 'Ann', 'late')");

        awaitAtBoth(people(), "S1|Ann|remark", "S2|Bob|");
    }

    @Test
    void aDeleteAloneStopsNothing() throws Exception {
        attachAfter(LOSE_THE_LOG + "DELETE FROM #");

        awaitAtBoth("SELECT count(*) FROM guest", "0");
    }

    @Test
    void theyAlsoFollowOneThatOnlyItsIdTellsOf() throws Exception {
        table = "student";
        attachAfter(LOSE_THE_LOG + "UPDATE # SET number = 'S7', name = 'Anne'");

        takeBackAndRepeat(
                "has the id of (S1) under (S7)",
                "UPDATE # SET number = 'S1', name = 'Ann'",
                "UPDATE # SET number = 'S7', name = 'Anne'");
        awaitAtBoth(people(), "S7|Anne|remark");
    }

    @ParameterizedTest
    @ValueSource(strings = {"guest", "student"})
    void allOtherRowsGoOnBothWaysBesideOneInDoubt(String name) throws Exception {
        table = name;
        run("INSERT INTO # (number, name) VALUES ('S2', 'Cy')");
        attachAfter(LOSE_THE_LOG
                + "UPDATE # SET name = 'Anne' WHERE number = 'S1'; INSERT INTO # (number, name) VALUES ('S3', 'Di')");
        awaitDoubt(OTHER_VALUES);
        run("UPDATE # SET by_north = 'waits' WHERE number = 'S1'");
        north(
                name.equals("guest")
                        ? "INSERT INTO visit (guest, term) VALUES ('S1', 1)"
                        : "INSERT INTO exam (student, term) SELECT id, 1 FROM student WHERE number = 'S1'");
        run("UPDATE # SET name = 'Dia' WHERE number = 'S3'");
        south("UPDATE " + table + " SET by_south = 'goes' WHERE number = 'S2'");

        awaitRows("north", people(), "S1|Anne|", "S2|Cy|goes", "S3|Dia|");
        awaitAtPeer("south", people(), "S1,Ann,remark", "S2,Cy,goes", "S3,Dia,");
        String later = "SELECT by_north, (SELECT count(*) FROM visit) + (SELECT count(*) FROM exam) FROM " + table
                + " WHERE number = 'S1'";
        assertThat(registry.rows("south", later)).containsExactly(",0");

        stopAttach("north");
        attach("north");
        awaitDoubt(OTHER_VALUES);
        stopAttach("north");
        consents.add(Consent.PAIR_BY_NAMES);
        attach("north");
        awaitAtBoth(people(), "S1|Anne|remark", "S2|Cy|goes", "S3|Dia|");
        awaitAtBoth(later, "waits|1");
        awaitHeld(0);
    }

    @Test
    void aSmallNumberMayBeAllThatTellsANewcomerFromHer() throws Exception {
        attachAfter("TRUNCATE # CASCADE; INSERT INTO # (number, name, weight) VALUES ('S1', 'Ann', 30)");

        awaitDoubt(OTHER_VALUES);
        assertThat(registry.rows("south", "SELECT name FROM guest WHERE weight = 30"))
                .isEmpty();
        stopAttach("north");
        consents.add(Consent.PAIR_BY_NAMES);
        attach("north");
        awaitAtBoth("SELECT name, by_south FROM guest WHERE weight = 30", "Ann|remark");
    }

    @Test
    void aTableThatIsRebuiltAndSwappedInKeepsItsRowsByTheirIds() throws Exception {
        table = "student";
        attachAfter("""
          CREATE TABLE fresh (LIKE student INCLUDING ALL); INSERT INTO fresh TABLE student;
          ALTER TABLE exam DROP CONSTRAINT exam_student_fkey, ADD FOREIGN KEY (student) REFERENCES fresh;
          ALTER TABLE student RENAME TO former; ALTER TABLE fresh RENAME TO student; COMMIT;
          UPDATE student SET name = 'Anne'""");

        awaitAtBoth(people(), "S1|Anne|remark");
    }

    @Test
    void butNotOneThatIsLoadedWithASequenceOfItsOwn() throws Exception {
        table = "student";
        attachAfter("""
          CREATE TABLE fresh (LIKE student INCLUDING INDEXES); ALTER TABLE fresh ALTER id ADD GENERATED BY DEFAULT AS IDENTITY;
          INSERT INTO fresh (number, name) VALUES ('S1', 'Bob'); DROP TABLE student CASCADE; ALTER TABLE fresh RENAME TO student""");

        awaitDoubt(OTHER_VALUES);
        assertThat(registry.rows("south", people())).containsExactly("S1,Ann,remark");
    }

    @Test
    void aWideNumberMayBeWhatSaysWhoSheIs() throws Exception {
        north("ALTER TABLE guest ALTER weight TYPE bigint");
        attachAfter("TRUNCATE # CASCADE; INSERT INTO # (number, name, weight) VALUES ('S1', 'Ann', 19990101123)");

        awaitDoubt(OTHER_VALUES);
    }

    @Test
    void aCommitWithARowInDoubtWaitsWholeWhileLaterOnesGoOn() throws Exception {
        consents.clear();
        run("INSERT INTO # (number, name) VALUES ('S2', 'Cy'), ('S3', 'Di')");
        attachAfter(
                "TRUNCATE # CASCADE; INSERT INTO # (number, name, weight) VALUES ('S1', 'Anne', NULL), ('S2', 'Cy', 100), ('S3', 'Di', NULL)");
        awaitDoubt("wait with them");
        run("UPDATE # SET weight = 3 WHERE number = 'S3'");

        awaitAtPeer("south", "SELECT name FROM guest WHERE weight > 0", "Di");
    }

    /** A # in the statements stands for the table. */
    private void attachAfter(String statements) throws Exception {
        run("INSERT INTO # (number, name) VALUES ('S1', 'Ann')");
        attach("north");
        registry.ok("wait");
        stopAttach("north");
        south(editAtSouth.replace("#", table));
        run(statements);
        attach("north");
        registry.ok("wait");
    }

    private void takeBackAndRepeat(String doubt, String back, String again) throws Exception {
        awaitDoubt(doubt);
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
