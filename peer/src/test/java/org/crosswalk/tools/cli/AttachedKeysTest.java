package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.crosswalk.tools.postgres.Consent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key is not a row: what belongs to a row follows it to another key, and never passes to the next row under its old one. */
class AttachedKeysTest extends WithLikeCampuses {
    @Test
    void aCorrectedKeyKeepsUnsharedColumnsAndChildren() throws Exception {
        north("CREATE TABLE fee (guest text REFERENCES guest ON UPDATE CASCADE, name text)");
        south("INSERT INTO guest (number, name) VALUES ('S1', 'Ann'), ('S2', 'Bob')");
        attach("north");
        north("UPDATE guest SET remark = name; INSERT INTO fee SELECT number, name FROM guest");

        south("UPDATE guest SET number = 'S3' WHERE number = 'S2'; UPDATE guest SET number = 'S2' WHERE number = 'S1'");

        awaitRows(
                "north",
                "SELECT number, g.name, remark, f.name FROM guest g JOIN fee f ON f.guest = number ORDER BY 1",
                "S2|Ann|Ann|Ann",
                "S3|Bob|Bob|Bob");
    }

    @Test
    void anUnsharedChildNeverPassesToTheNextRowUnderItsParentsKey() throws Exception {
        north("CREATE TABLE fee (guest text REFERENCES guest)");
        south("INSERT INTO guest (number, name) VALUES ('S1', 'Ann')");
        attach("north");
        north("INSERT INTO fee VALUES ('S1')");

        south("DELETE FROM guest; INSERT INTO guest (number, name) VALUES ('S1', 'Bob')");

        awaitHeld(1);
        assertThat(north(GUESTS)).isEqualTo("S1|Ann||");
        north("DELETE FROM fee");
        awaitAtBoth(GUESTS, "S1|Bob||");
    }

    @Test
    void rowsThatDifferOnlyInTheirKeysCanExchangeThem() throws Exception {
        sql("south", "ALTER TABLE guest ADD remark text");
        north("INSERT INTO guest (number, remark) VALUES ('S1', 'Ann'), ('S2', 'Bob')");
        attach("north");
        attach("south");
        awaitRows("south", GUESTS, "S1|||", "S2|||");
        sql("south", "UPDATE guest SET remark = 'was ' || number");

        north(
                "UPDATE guest SET number = remark; UPDATE guest SET number = CASE remark WHEN 'Ann' THEN 'S2' ELSE 'S1' END");

        awaitRows("south", "SELECT number, remark FROM guest ORDER BY 1", "S1|was S2", "S2|was S1");
        assertThat(north("SELECT remark FROM guest ORDER BY number")).isEqualTo("Bob\nAnn");
    }

    @Test
    void othersEditsFollowARenumberingInOneCommit() throws Exception {
        north("INSERT INTO guest (number, name) VALUES ('S1', 'Ann'), ('S2', 'Bob'), ('S8', 'Ed')");
        attach("north");
        awaitAtPeer("south", "SELECT count(*) FROM guest", "3");
        south("UPDATE guest SET by_south = name");
        awaitRows("north", "SELECT count(by_south) FROM guest", "3");

        north("""
                UPDATE guest SET number = 'S3' WHERE number = 'S2'; UPDATE guest SET number = 'S2' WHERE number = 'S1';
                DELETE FROM guest WHERE number = 'S8'; INSERT INTO guest (number, name) VALUES ('S8', 'Fay'), ('S1', 'Gus')""");

        awaitAtBoth(GUESTS, "S1|Gus||", "S2|Ann||Ann", "S3|Bob||Bob", "S8|Fay||");
    }

    @Test
    void aWaitingEditFollowsItsRowAndReachesNoOther() throws Exception {
        south("INSERT INTO guest (number, name) VALUES ('S1', 'Ann'), ('S2', 'Bob'), ('S8', 'Ed')");
        attach("north");
        stopAttach("north");

        south(
                "UPDATE guest SET number = 'S3' WHERE number = 'S2'; UPDATE guest SET number = 'S2' WHERE number = 'S1'; DELETE FROM guest WHERE number = 'S8'");
        south("INSERT INTO guest (number, name) VALUES ('S8', 'Ed')");
        north("UPDATE guest SET by_north = name");
        attach("north");

        awaitAtBoth(GUESTS, "S2|Ann|Ann|", "S3|Bob|Bob|", "S8|Ed||");
        assertThat(north("SELECT changes FROM crosswalk.orphaned"))
                .contains("Ed")
                .doesNotContain("Ann", "Bob");
    }

    @Test
    void aWaitingChildNeverGoesToTheNextRowUnderItsParentsKey() throws Exception {
        south("INSERT INTO guest (number, name) VALUES ('S1', 'Ann')");
        attach("north");
        stopAttach("north");
        south("DELETE FROM guest; INSERT INTO guest (number, name) VALUES ('S1', 'Bob')");
        north("INSERT INTO visit (guest, term, name) VALUES ('S1', 1, 'Ann')");

        attach("north");

        awaitHeld(2);
        assertThat(north(GUESTS)).isEqualTo("S1|Ann||");
        assertThat(registry.rows("north", "SELECT * FROM visit")).isEmpty();
        north("DELETE FROM visit");
        awaitAtBoth(GUESTS, "S1|Bob||");
    }

    @Test
    void heldValuesFollowTheirRowToANewKey() throws Exception {
        north("INSERT INTO guest (number, weight) VALUES ('S1', 5), ('S2', 5), ('S3', 5)");
        attach("north");
        north("UPDATE guest SET weight = CASE number WHEN 'S2' THEN 'NaN' ELSE 8.0 END");
        awaitHeld(1);

        north("UPDATE guest SET number = 'S7' WHERE number = 'S1'; DELETE FROM guest WHERE number = 'S3'");
        awaitAtPeer("south", "SELECT number, weight FROM guest ORDER BY 1", "S2,5", "S7,5");
        south("INSERT INTO guest (number, weight) VALUES ('S1', 1), ('S3', 3)");
        awaitRows("north", "SELECT count(*) FROM guest", "4");
        north("UPDATE guest SET weight = 7 WHERE number = 'S2'");

        awaitAtBoth("SELECT number, CAST(weight AS integer) FROM guest ORDER BY 1", "S1|1", "S2|7", "S3|3", "S7|8");
    }

    @Test
    void aCascadeThatTheLogHasIsNotMadeAgain() throws Exception {
        north(
                "INSERT INTO course VALUES (1, 'L101', 'Latin'), (2, 'L102', 'Greek'); INSERT INTO sitting (id, course) VALUES (1, 'L101'), (2, 'L102'), (3, 'L102')");
        attach("north");

        north(
                "UPDATE course SET code = 'L103' WHERE id = 2; UPDATE course SET code = 'L102' WHERE id = 1; UPDATE sitting SET course = 'L102' WHERE id = 3");

        awaitAtPeer(
                "north",
                "SELECT code, title FROM sitting s JOIN course ON code = s.course ORDER BY s.id",
                "L102,Latin",
                "L103,Greek",
                "L102,Latin");
    }

    @Test
    void aRowThatChangesItsPartitionKeepsOthersEdits() throws Exception {
        moveToAnotherPartition("term = 2", "2,appeal");
    }

    @Test
    void aReloadWithTheSameIdsOverwritesNobody() throws Exception {
        sql("south", student("S1", "Ann"));
        attach("south");
        attach("north");
        awaitRows("north", EXAMS, "S1|Ann|1|Ann");

        north("TRUNCATE student, exam RESTART IDENTITY;" + student("S2", "Bob"));

        awaitRows("south", EXAMS, "S1|Ann|1|Ann", "S2|Bob|1|Bob");
    }

    @Test
    void aComparisonPairsRowsByTheirNames() throws Exception {
        north(student("S1", "Ann") + student("S2", "Bob"));
        attach("north");
        awaitAtPeer("south", "SELECT count(*) FROM exam", "2");
        stopAttach("north");
        south("UPDATE exam SET by_south = name");

        north("TRUNCATE student, exam RESTART IDENTITY;" + student("S0", "Cy") + student("S1", "Ann")
                + student("S2", "Bob"));
        attach("north");

        awaitAtBoth(
                "SELECT number, e.name, e.by_south FROM student s JOIN exam e ON student = s.id ORDER BY 1",
                "S0|Cy|",
                "S1|Ann|Ann",
                "S2|Bob|Bob");
    }

    @Test
    void aRestoredDatabaseMergesNobodyAndRepeatsNothing() throws Exception {
        north("INSERT INTO guest (number, name) VALUES ('G1', 'first')");
        attach("north");
        stopAttach("north");
        north("UPDATE guest SET name = 'second'; INSERT INTO guest (number) VALUES ('G2')");
        backUp();
        attach("north");
        north("UPDATE guest SET name = 'third'; DELETE FROM guest WHERE number = 'G2';" + student("S1", "Ann")
                + student("S2", "Cy"));
        awaitAtBoth(EXAMS, "S1|Ann|1|Ann", "S2|Cy|1|Cy");
        stopAttach("north");

        restore();
        north(student("S9", "Bob"));
        attach("north");

        assertThat(north("SELECT reason FROM crosswalk.held"))
                .contains("is one row in PostgreSQL, and another at the peer");
        assertThat(north(EXAMS)).isEqualTo("S9|Bob|1|Bob");
        assertThat(registry.rows("north", EXAMS)).containsExactly("S1,Ann,1,Ann", "S2,Cy,1,Cy");
        north("UPDATE student SET id = DEFAULT WHERE name = 'Bob'; UPDATE exam SET id = DEFAULT WHERE name = 'Bob'");
        awaitAtBoth(EXAMS, "S1|Ann|1|Ann", "S2|Cy|1|Cy", "S9|Bob|1|Bob");
        awaitAtBoth(GUESTS, "G1|third||");
    }

    @Test
    void attachingAgainEntersOnlyWhatTheApplicationsWrote() throws Exception {
        south("INSERT INTO guest (number, name) VALUES ('S1', 'Ann'), ('S2', 'Bob'), ('S3', 'Cy')");
        attach("north");
        assertThat(detach().exitCode()).isZero();
        south("UPDATE guest SET name = 'Anna' WHERE number = 'S1'; DELETE FROM guest WHERE number = 'S3'");
        north(
                "UPDATE guest SET by_north = 'late' WHERE number = 'S1'; INSERT INTO guest (number, name) VALUES ('S4', 'Di')");

        attach("north");
        south("DELETE FROM guest WHERE number = 'S2'");

        awaitAtBoth(GUESTS, "S1|Anna|late|", "S4|Di||");
    }

    @Test
    void aLaterRowGetsNoUnsharedColumnsAfterALongStop() throws Exception {
        south("INSERT INTO guest (number, name) VALUES ('S1', 'Ann'), ('S2', 'Cy')");
        attach("north");
        north("UPDATE guest SET remark = 'of ' || name");
        stopForLong();

        south("DELETE FROM guest WHERE number = 'S1'");
        south(
                "INSERT INTO guest (number, name) VALUES ('S1', 'Bob'); UPDATE guest SET name = 'Cyd' WHERE number = 'S2'");
        attach("north");

        assertThat(
                        north(
                                "SELECT name, remark FROM guest ORDER BY 1; SELECT cells ->> 'remark' FROM crosswalk.set_aside"))
                .isEqualTo("Bob|\nCyd|of Cy\nof Ann");
    }

    @Test
    void aKeyThatIsCorrectedDuringALongStopKeepsUnsharedColumns() throws Exception {
        south("INSERT INTO guest (number, name) VALUES ('S1', 'Ann')");
        attach("north");
        north("UPDATE guest SET remark = 'of Ann'");
        stopForLong();

        south("UPDATE guest SET number = 'S7'");
        attach("north");

        assertThat(north("SELECT number, remark FROM guest")).isEqualTo("S7|of Ann");
    }

    @Test
    void childrenStayAsTheCommitLeftThemWhateverTheActions() throws Exception {
        north("""
                INSERT INTO guest (number, name) VALUES ('S1', 'Ann'), ('S2', 'Twin'); INSERT INTO visit (guest, term) VALUES ('S1', 1), ('S2', 2);
                INSERT INTO course VALUES (1, 'L1', 'Latin', NULL), (2, 'L2', 'Greek', 1)""");
        attach("north");

        north("UPDATE course SET id = id + 10, needs = needs + 10");
        north("UPDATE visit SET guest = 'S1'; DELETE FROM guest WHERE name = 'Twin'; UPDATE guest SET number = 'S2'");

        awaitAtBoth("SELECT guest, term FROM visit ORDER BY 2", "S2|1", "S2|2");
        assertThat(registry.rows("north", "SELECT id, needs FROM course ORDER BY 1"))
                .containsExactly("11,", "12,11");
    }

    @Test
    void theLogIsFollowedAsFarAsItGoesBeforeAComparison() throws Exception {
        north(student("S1", "Ann"));
        attach("north");
        awaitAtPeer("south", "SELECT name FROM exam", "Ann");
        stopAttach("north");
        south("UPDATE exam SET by_south = 'regraded'");

        north("UPDATE student SET number = 'S7'");
        north("VACUUM FULL student");
        north("TRUNCATE visit");
        attach("north");

        awaitAtBoth("SELECT number, e.by_south FROM student s JOIN exam e ON student = s.id", "S7|regraded");
    }

    @Test
    void aDeletedRowMovesNoSequence() throws Exception {
        north("INSERT INTO student (id, number, name) VALUES (1000000, 'S1', 'Ann')");
        attach("north");
        stopAttach("north");

        north("DELETE FROM student");
        attach("north");

        assertThat(north("SELECT nextval('student_id_seq')")).isEqualTo("1");
    }

    @Test
    void anUpdateAfterARewriteOfKeysStaysWithItsRow() throws Exception {
        north(
                "ALTER TABLE exam DROP CONSTRAINT exam_student_fkey; INSERT INTO student (number, name) VALUES ('S1', 'Ann'), ('S2', 'Bob')");
        attach("north");
        awaitAtPeer("south", "SELECT count(*) FROM student", "2");
        stopAttach("north");
        south("UPDATE student SET by_south = name");

        north("ALTER TABLE student ALTER id TYPE integer USING id + 1");
        north("UPDATE student SET by_north = name WHERE number = 'S1'");
        attach("north");

        awaitAtBoth("SELECT number, name, by_north, by_south FROM student ORDER BY 1", "S1|Ann|Ann|Ann", "S2|Bob||Bob");
    }

    @Test
    void anUpdateOfAChildAfterARewriteOfKeysStaysWithItsParent() throws Exception {
        north(student("S1", "Ann") + student("S2", "Bob") + "UPDATE exam SET term = student");
        attach("north");
        awaitAtPeer("south", "SELECT count(*) FROM exam", "2");
        sql("south", "ALTER TABLE exam ADD room text");
        attach("south");
        awaitRows("south", "UPDATE exam SET room = 'of ' || name RETURNING 1", "1", "1");
        stopAttach("north");

        north("""
                ALTER TABLE exam DROP CONSTRAINT exam_student_fkey, ALTER student TYPE integer USING student + 1;
                ALTER TABLE student ALTER id TYPE integer USING id + 1;
                ALTER TABLE exam ADD FOREIGN KEY (student) REFERENCES student""");
        north("UPDATE exam SET name = 'Law' WHERE term = 1");
        attach("north");
        north("INSERT INTO guest (number) VALUES ('last')");

        awaitRows("south", GUESTS, "last|||");
        awaitRows("south", "SELECT name, room FROM exam ORDER BY term", "Law|of Ann", "Bob|of Bob");
        awaitRows("south", EXAMS, "S1|Ann|1|Law", "S2|Bob|2|Bob");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE student ALTER number TYPE text USING number::integer + 1",
                "ALTER TABLE student ALTER id TYPE bigint, ALTER number TYPE text USING number::integer + 1",
                "TRUNCATE visit; UPDATE student SET number = '3' WHERE number = '2'; UPDATE student SET number = '2' WHERE number = '1'",
                "INSERT INTO sitting (id) SELECT generate_series(1, 99); UPDATE student SET number = '3' WHERE number = '2'; UPDATE student SET number = '2' WHERE number = '1'"
            })
    void aStudentKeepsWhatIsHersIfHerNumberChangesBeforeAComparison(String migration) throws Exception {
        sql("south", "ALTER TABLE student ADD account text");
        north(student("1", "Ann") + student("2", "Bob"));
        attach("north");
        attach("south");
        awaitRows("south", EXAMS, "1|Ann|1|Ann", "2|Bob|1|Bob");
        sql("south", "UPDATE student SET account = name, by_south = name");
        awaitRows("north", "SELECT count(by_south) FROM student", "2");
        stopAttach("north");

        north(migration + "; UPDATE student SET name = 'Anna' WHERE name = 'Ann'");
        attach("north");

        awaitRows("south", EXAMS, "2|Anna|1|Ann", "3|Bob|1|Bob");
        assertThat(sql("south", "SELECT account, by_south FROM student ORDER BY number"))
                .isEqualTo("Ann|Ann\nBob|Bob");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE guest ALTER number TYPE text USING number::integer + 1",
                "TRUNCATE visit; UPDATE guest SET number = '3' WHERE number = '2'; UPDATE guest SET number = '2' WHERE number = '1'",
                "INSERT INTO sitting (id) SELECT generate_series(1, 99); UPDATE guest SET number = -number::integer; UPDATE guest SET number = 1 - number::integer"
            })
    void aGuestKeepsWhatIsHersIfHerKeyChangesBeforeAComparison(String migration) throws Exception {
        north("INSERT INTO guest (number, name) VALUES ('1', 'Ann'), ('2', 'Bob')");
        attach("north");
        awaitAtPeer("south", "SELECT count(*) FROM guest", "2");
        south("UPDATE guest SET by_south = name");
        awaitRows("north", "SELECT count(by_south) FROM guest", "2");

        north(migration + "; INSERT INTO guest (number, name) VALUES ('1', 'Cy')");

        awaitAtBoth(GUESTS, "1|Cy||", "2|Ann||Ann", "3|Bob||Bob");
    }

    @Test
    void aRowFilterIsTakenOffThePublication() throws Exception {
        assumePublicationsCanFilter();
        north("INSERT INTO guest (number) VALUES ('S1'), ('S2')");
        attach("north");
        stopAttach("north");
        north("ALTER PUBLICATION crosswalk DROP TABLE guest");
        north("ALTER PUBLICATION crosswalk ADD TABLE guest WHERE (number <> 'S1')");
        attach("north");

        north("UPDATE guest SET name = 'Ann'");

        awaitAtBoth(GUESTS, "S1|Ann||", "S2|Ann||");
    }

    @Test
    void aNewStudentUnderAFormerNumberGetsNoUnsharedColumns() throws Exception {
        north("ALTER TABLE student ADD account text");
        attach("north");
        south("INSERT INTO student (number, name) VALUES ('S1', 'Ada')");
        awaitRows("north", "UPDATE student SET account = 'of Ada' RETURNING number", "S1");
        south("UPDATE student SET number = 'S2'");

        south("INSERT INTO student (number, name) VALUES ('S1', 'Bob'); DELETE FROM student WHERE name = 'Ada'");

        awaitRows("north", "SELECT name, account FROM student", "Bob|");
    }

    @Test
    void aLaterRowWithTheSameValuesGetsNoUnsharedColumns() throws Exception {
        south("INSERT INTO guest (number) VALUES ('S1')");
        attach("north");
        north("UPDATE guest SET remark = 'of the first'");

        south("DELETE FROM guest; INSERT INTO guest (number) VALUES ('S1'), ('S2')");

        awaitRows("north", "SELECT count(*) FROM guest", "2");
        assertThat(north("SELECT count(remark) FROM guest; SELECT cells ->> 'remark' FROM crosswalk.deleted"))
                .isEqualTo("0\nof the first");
    }

    @Test
    void aRowThatChangesItsPartitionAndAValueKeepsOthersEdits() throws Exception {
        moveToAnotherPartition("term = 2, name = 'Ann'", "2,appeal");

        assertThat(detach().exitCode()).isZero();
        assertThat(north("SELECT tgname FROM pg_trigger WHERE NOT tgisinternal"))
                .isEmpty();
    }

    @Test
    void soDoesOneInACommitThatIsTooLargeForTheLog() throws Exception {
        moveToAnotherPartition(
                "term = 2, name = 'Ann'; INSERT INTO sitting (id) SELECT generate_series(1, 99)", "2,appeal");
    }

    @Test
    void aRowThatIsEnteredInAnotherPartitionAfterADeleteIsAnother() throws Exception {
        moveToAnotherPartition(
                "term = 3; UPDATE visit SET term = 4; DELETE FROM visit; INSERT INTO visit VALUES ('S1', 2, 'Ann')",
                "2,");
    }

    @Test
    void aRestoredInsertStaysWithItsRowAfterItsKeyHasPassedOn() throws Exception {
        attach("north");
        stopAttach("north");
        north("INSERT INTO guest (number, name, remark) VALUES ('S1', 'Ann', 'of Ann')");
        backUp();
        attach("north");
        north("UPDATE guest SET number = 'S2'; INSERT INTO guest (number, name) VALUES ('S1', 'Bob')");
        awaitAtBoth(GUESTS, "S1|Bob||", "S2|Ann||");
        stopAttach("north");

        restore();
        attach("north");

        assertThat(north("SELECT number, name, remark FROM guest ORDER BY 1")).isEqualTo("S1|Bob|\nS2|Ann|of Ann");
    }

    private void moveToAnotherPartition(String assignments, String atSouth) throws Exception {
        north("""
                ALTER TABLE visit RENAME TO plain; CREATE TABLE visit (LIKE plain INCLUDING ALL) PARTITION BY LIST (term); DROP TABLE plain;
                CREATE TABLE first PARTITION OF visit FOR VALUES IN (1); CREATE TABLE rest PARTITION OF visit DEFAULT;
                INSERT INTO guest (number) VALUES ('S1'); INSERT INTO visit (guest, term) VALUES ('S1', 1)""");
        attach("north");
        awaitAtPeer("south", "SELECT term FROM visit", "1");
        stopAttach("north");
        south("UPDATE visit SET by_south = 'appeal'");

        north("UPDATE visit SET " + assignments);
        attach("north");

        registry.ok("wait");
        assertThat(registry.rows("south", "SELECT term, by_south FROM visit")).containsExactly(atSouth);
    }

    @Test
    void aRestoredValueThatWasNeverSentReplacesNoLaterOne() throws Exception {
        consents.add(Consent.PAIR_BY_NAMES);
        north("INSERT INTO guest (number, name) VALUES ('G1', 'first')");
        attach("north");
        stopAttach("north");
        north("UPDATE guest SET name = 'second'; INSERT INTO guest (number, name) VALUES ('G2', 'second')");
        backUp();
        north("SELECT pg_drop_replication_slot(slot) FROM crosswalk.state");
        north("UPDATE guest SET name = 'third'");
        attach("north");
        stopAttach("north");

        restore();
        attach("north");

        awaitAtBoth(GUESTS, "G1|third||", "G2|third||");
        assertThat(north("SELECT changes FROM crosswalk.orphaned")).contains("second");
    }

    @Test
    void aRestoredHoldReplacesNoLaterValue() throws Exception {
        north("INSERT INTO guest (number, name) VALUES ('G1', 'first')");
        attach("north");
        north("UPDATE guest SET name = 'second', weight = 'NaN'");
        awaitHeld(1);
        stopAttach("north");
        backUp();
        north("UPDATE guest SET name = 'third', weight = NULL");
        attach("north");
        stopAttach("north");

        restore();
        attach("north");
        north("UPDATE guest SET weight = NULL");

        awaitHeld(0);
        assertThat(registry.rows("north", "SELECT name FROM guest")).containsExactly("third");
    }

    @Test
    void aRowThatChangesItsPartitionAndAValueIsKnownByItsId() throws Exception {
        north("ALTER TABLE visit ALTER guest SET DEFAULT gen_random_uuid()");
        moveToAnotherPartition("term = 2, name = 'Ann'", "2,appeal");
    }

    @Test
    void afterADetachmentANewIdIsFollowedAndANewNumberHeldUntilItIsRepeated() throws Exception {
        north(student("S1", "Ann") + student("S2", "Bob"));
        attach("north");
        assertThat(detach().exitCode()).isZero();
        registry.ok("wait");
        south("UPDATE exam SET by_south = name");

        north("UPDATE student SET number = 'S7' WHERE name = 'Ann'; UPDATE student SET id = 9 WHERE name = 'Bob'");
        attach("north");
        assertThat(north("SELECT reason FROM crosswalk.held"))
                .contains("is one row in PostgreSQL, and another at the peer");
        assertThat(detach().exitCode()).isZero();
        north("UPDATE student SET number = 'S1' WHERE name = 'Ann'");
        attach("north");
        north("UPDATE student SET number = 'S7' WHERE name = 'Ann'");

        awaitAtBoth(
                "SELECT number, e.by_south FROM student s JOIN exam e ON student = s.id ORDER BY 1",
                "S2|Bob",
                "S7|Ann");
        assertThat(north("SELECT id FROM student ORDER BY 1; TABLE crosswalk.held; TABLE crosswalk.orphaned"))
                .isEqualTo("1\n9");
    }

    @Test
    void anEditWhileDetachedBringsNoDeletedRowBack() throws Exception {
        south("INSERT INTO guest (number, name) VALUES ('S1', 'Ann'), ('S2', 'Bob')");
        south("DELETE FROM guest WHERE number = 'S2'");
        attach("north");
        assertThat(detach().exitCode()).isZero();

        north("UPDATE guest SET by_north = 'late'; INSERT INTO guest (number, name) VALUES ('S2', 'Cy')");
        south("DELETE FROM guest");
        attach("north");

        awaitAtBoth(GUESTS, "S2|Cy||");
        assertThat(north("SELECT changes FROM crosswalk.orphaned")).contains("late");
    }

    @Test
    void rowsAndWaitingEditsFollowKeysThatPassOnDuringALongStop() throws Exception {
        south("INSERT INTO guest (number, name) VALUES ('S1', 'Ann'), ('S2', 'Bob'), ('S8', 'Ed')");
        attach("north");
        stopForLong();
        south("UPDATE guest SET number = 'S3' WHERE number = 'S2'; UPDATE guest SET number = 'S2' WHERE number = 'S1'");
        south(
                "DELETE FROM guest WHERE number = 'S8'; INSERT INTO guest (number, name) VALUES ('S1', 'Cy'), ('S8', 'Fay')");
        south("UPDATE guest SET number = 'S4', name = 'Bo' WHERE number = 'S3'");
        north("UPDATE guest SET remark = name, by_north = 'first'");
        north("UPDATE guest SET by_north = name");

        attach("north");

        awaitAtBoth(GUESTS, "S1|Cy||", "S2|Ann|Ann|", "S4|Bo|Bob|", "S8|Fay||");
        assertThat(north("SELECT name, remark FROM guest ORDER BY number")).isEqualTo("Cy|\nAnn|Ann\nBo|Bob\nFay|");
    }

    @Test
    void aGradeThatIsEnteredWhileDetachedGoesToNoLaterOwnerOfItsNumber() throws Exception {
        south("INSERT INTO student (number, name) VALUES ('S1', 'Ann')");
        attach("north");
        assertThat(detach().exitCode()).isZero();

        north(
                "INSERT INTO exam (student, term, name) SELECT id, 1, name FROM student; UPDATE student SET by_north = 'on Ann'");
        south("DELETE FROM student");
        south("INSERT INTO student (number, name) VALUES ('S1', 'Bob')");
        attach("north");

        awaitAtBoth(EXAMS, "S1|Bob||");
        assertThat(north("SELECT count(by_north) FROM student")).isEqualTo("0");
        assertThat(north("SELECT changes FROM crosswalk.orphaned")).contains("on Ann", "exam");
    }

    @Test
    void aWaitingReuseOfAKeyTakesNoChildOfTheFormerRow() throws Exception {
        north("INSERT INTO guest (number, name) VALUES ('S1', 'Ann')");
        attach("north");
        registry.ok("wait");
        stopAttach("north");
        north("DELETE FROM guest");
        north("INSERT INTO guest (number, name) VALUES ('S1', 'Bob')");
        letAnHourPass("north");
        south("INSERT INTO visit (guest, term) VALUES ('S1', 1)");

        attach("north");

        registry.ok("wait");
        assertThat(registry.rows("south", "SELECT g.name FROM visit JOIN guest g ON guest = number"))
                .doesNotContain("Bob");
    }

    @Test
    void anUndoneDeleteTakesNothingThatWasEnteredWhileDetached() throws Exception {
        south("INSERT INTO guest (number, name) VALUES ('S1', 'Ann')");
        attach("north");
        assertThat(detach().exitCode()).isZero();
        registry.ok("undo", registry.commit("south", "DELETE FROM guest"));
        registry.ok("wait");

        north("UPDATE guest SET by_north = 'late'; INSERT INTO visit (guest, term) VALUES ('S1', 1)");
        attach("north");

        awaitAtBoth("SELECT term, g.by_north FROM visit JOIN guest g ON guest = number", "1|late");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO guest (number, name) VALUES ('S1', 'Bob')",
                "UPDATE guest SET number = 'S1', name = 'Bob'",
                "INSERT INTO guest (number, name) VALUES ('S1', 'Bob'); COMMIT; INSERT INTO visit (guest, term) VALUES ('S1', 1)"
            })
    void aReuseOfAKeyInOneWaitingCommitTakesNoChildOfTheFormerRow(String reuse) throws Exception {
        north("INSERT INTO guest (number, name) VALUES ('S1', 'Ann'), ('S2', 'Bo')");
        attach("north");
        registry.ok("wait");
        stopAttach("north");
        north("DELETE FROM guest WHERE name = 'Ann';" + reuse);
        south("INSERT INTO visit (guest, term, name) VALUES ('S1', 1, 'Ann')");
        attach("north");

        assertThat(registry.rows("north", "SELECT g.name, v.name FROM visit v JOIN guest g ON guest = number"))
                .containsExactly("Ann,Ann");
        assertThat(north("SELECT reason FROM crosswalk.held")).contains("has passed to another row");
        assertThat(north("SELECT count(name) FROM visit")).isEqualTo("0");

        south("DELETE FROM visit");
        awaitAtBoth("SELECT name FROM guest WHERE number = 'S1'", "Bob");
        awaitHeld(0);
    }
}
