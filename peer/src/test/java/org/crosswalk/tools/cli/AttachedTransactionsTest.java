package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.await;

import java.nio.file.Files;
import java.sql.Connection;
import java.sql.Statement;
import java.util.regex.Pattern;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.tools.postgres.Consent;
import org.junit.jupiter.api.Test;

/** One commit is one transaction, both ways, and one that is refused keeps no other back. */
class AttachedTransactionsTest extends WithLikeCampuses {
    @Test
    void commitsThatHaveWaitedStayApart() throws Exception {
        attach("north");
        stopAttach("north");
        for (int id = 0; id < 40; id++) {
            north("INSERT INTO sitting (id) VALUES (" + id + ")");
        }

        attach("north");

        assertThat(Pattern.compile("north:\\d+")
                        .matcher(registry.ok("history", "north", "sitting", "--format", "json"))
                        .results()
                        .map(found -> found.group())
                        .distinct())
                .hasSize(40);
    }

    @Test
    void aCommitThatHasWaitedLosesToALaterOne() throws Exception {
        sql("south", "INSERT INTO sitting (id, seats) VALUES (1, 5)");
        attach("south");
        awaitAtPeer("north", "SELECT seats FROM sitting", "5");
        stopAttach("south");

        sql("south", "UPDATE sitting SET seats = 6");
        letAnHourPass("south");
        registry.commit("north", "UPDATE sitting SET seats = 9");
        attach("south");

        assertThat(registry.rows("south", "SELECT seats FROM sitting")).containsExactly("9");
    }

    @Test
    void anArrivalThatNeedsAnIdIsHeldWhole() throws Exception {
        north("ALTER TABLE exam ADD CONSTRAINT early CHECK (term < 9)");
        sql("south", student("S1", "Ann"));
        attach("south");
        attach("north");
        awaitRows("north", EXAMS, "S1|Ann|1|Ann");

        sql("south", "DELETE FROM exam; INSERT INTO exam (student, term) VALUES (1, 9), (1, 2)");

        awaitHeld(1);
        assertThat(north(EXAMS)).isEqualTo("S1|Ann|1|Ann");
        north("ALTER TABLE exam DROP CONSTRAINT early");
        awaitRows("north", EXAMS, "S1|Ann|2|", "S1|Ann|9|");
    }

    @Test
    void anArrivalIsWholeWhileALaterOneWaitsForALock() throws Exception {
        south("INSERT INTO sitting (id, seats) VALUES (1, 10), (2, 10), (3, 10)");
        attach("north");
        stopAttach("north");
        south("UPDATE sitting SET seats = 7 + 2 * id WHERE id < 3");
        south("UPDATE sitting SET seats = 10 WHERE id = 1; UPDATE sitting SET seats = 9 WHERE id = 3");
        String seats = "SELECT seats FROM sitting ORDER BY id";

        try (Connection application = postgres.connect("north");
                Statement statement = application.createStatement()) {
            statement.execute("BEGIN; SELECT FROM sitting WHERE id = 3 FOR UPDATE");
            startAttach("north");
            awaitRows("north", seats, "9", "11", "10");
            stopAttach("north");
        }
        attach("north");

        awaitRows("north", seats, "10", "11", "9");
    }

    @Test
    void aCorrectionOfAHeldValueOverridesWhatItsAuthorSaw() throws Exception {
        south("INSERT INTO guest (number, weight) VALUES ('1', 5), ('2', 5), ('3', 5)");
        attach("north");
        north("UPDATE guest SET weight = ('{NaN, 6, 6}'::numeric[])[number::integer]");
        awaitHeld(1);

        north("UPDATE guest SET weight = ('{9, 7, NULL}'::numeric[])[number::integer]");

        awaitAtPeer("north", "SELECT number, weight FROM guest ORDER BY 1", "1,9", "2,7", "3,");
    }

    @Test
    void anyErrorOfARowHoldsItsTransactionAlone() throws Exception {
        north(
                "ALTER TABLE sitting ADD clerk text NOT NULL DEFAULT ''; ALTER TABLE sitting ALTER clerk SET DEFAULT current_setting('app.clerk')");
        attach("north");

        south("INSERT INTO sitting (id) VALUES (1)");
        south("INSERT INTO guest (number) VALUES ('S1')");

        awaitAtBoth(GUESTS, "S1|||");
        assertThat(north("SELECT reason FROM crosswalk.held")).contains("app.clerk");
    }

    @Test
    void aComparisonHoldsOnlyTheRowsThatDoNotFit() throws Exception {
        north(
                "ALTER TABLE visit DROP CONSTRAINT visit_guest_fkey; ALTER TABLE guest ALTER number TYPE uuid USING number::uuid");
        south(
                "INSERT INTO sitting (id, seats) VALUES (1, 1), (2, 4915112345678), (3, 3); INSERT INTO guest (number) VALUES ('A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11')");

        attach("north");

        assertThat(north("SELECT id FROM sitting ORDER BY 1; TABLE guest")).isEqualTo("1\n3");
        assertThat(north("SELECT reason FROM crosswalk.held")).contains("out of range", "would spell the key");
    }

    @Test
    void aLetterThatTheEncodingLacksIsHeld() throws Exception {
        sql("postgres", "DROP DATABASE north");
        sql("postgres", "CREATE DATABASE north ENCODING 'LATIN1' TEMPLATE template0");
        north(Files.readString(network().resolve("peers/north/schema.sql")));
        attach("north");

        south("INSERT INTO guest (number, name) VALUES ('S1', 'Łukasz 😀')");
        south("INSERT INTO guest (number, name) VALUES ('S2', 'Jürgen')");

        awaitRows("north", GUESTS, "S2|Jürgen||");
        awaitHeld(1);
    }

    @Test
    void aSequenceThatLagsStillGivesAFreeId() throws Exception {
        north("INSERT INTO student (id, number, name) SELECT n, n, n FROM generate_series(1, 300) n");
        attach("north");

        south("INSERT INTO student (number, name) VALUES ('S1', 'Ann')");

        awaitRows("north", "SELECT name FROM student WHERE id > 300", "Ann");
        assertThat(said("north")).doesNotContain("Trying again");
    }

    @Test
    void aValueMeansTheSameWhateverItsSpellingAndTheSettings() throws Exception {
        north("""
                ALTER TABLE sitting ALTER note TYPE interval USING NULL; ALTER DATABASE north SET IntervalStyle = sql_standard;
                ALTER DATABASE north SET TimeZone = 'Asia/Tokyo'""");
        attach("north");
        south("INSERT INTO sitting (id, note) VALUES (1, '90 minutes')");
        awaitRows(
                "north",
                "SELECT round(extract(epoch FROM now() AT TIME ZONE 'Asia/Tokyo' - entered) / 3600) FROM sitting",
                "0");

        north("UPDATE sitting SET note = NULL; INSERT INTO sitting (id, note) VALUES (2, '-1 day -2 hours')");

        awaitAtPeer(
                "north",
                "SELECT id FROM sitting WHERE note IS NULL OR note = '-1 days -02:00:00' ORDER BY 1",
                "1",
                "2");
    }

    @Test
    void anEditAtThePeerIsSentAgainWithoutItsStandIns() throws Exception {
        south("INSERT INTO sitting (id, seats) VALUES (1, 5)");
        attach("north");
        registry.ok("wait");
        registry.ok("offline", "north");
        registry.ok("sql", "north", "UPDATE sitting SET seats = 9");
        awaitRows("north", "SELECT seats FROM sitting", "9");

        registry.restart("north", scratch.resolve("empty"));

        awaitAtBoth("SELECT seats FROM sitting", "9");
    }

    @Test
    void rowsCanExchangeValuesUnderAnExclusionRule() throws Exception {
        north("ALTER TABLE sitting ADD EXCLUDE USING gist (int4range(seats, seats + 1) WITH &&)");
        south("INSERT INTO sitting (id, seats) VALUES (1, 1), (2, 2)");
        attach("north");

        south("UPDATE sitting SET seats = 3 - seats");

        awaitRows("north", "SELECT seats FROM sitting ORDER BY id", "2", "1");
    }

    @Test
    void commitsThatHaveWaitedShareTheirSyncs() throws Exception {
        attach("north");
        stopAttach("north");
        for (int id = 0; id < 20; id++) {
            north("INSERT INTO guest (number) VALUES (" + id + ")");
            north("UPDATE guest SET name = 'Ann' WHERE name IS NULL; INSERT INTO visit (guest, term) VALUES (" + id
                    + ", 1)");
        }
        north("""
                CREATE TABLE syncs (id xid8);
                CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO syncs SELECT pg_current_xact_id(); RETURN NULL; END';
                CREATE TRIGGER note AFTER UPDATE ON crosswalk.outbox FOR EACH ROW EXECUTE FUNCTION note();
                ALTER TABLE crosswalk.outbox ENABLE ALWAYS TRIGGER note""");

        attach("north");

        assertThat(north("SELECT count(*), count(DISTINCT id) FROM syncs")).isEqualTo("40|1");
        awaitAtBoth("SELECT count(*) FROM visit JOIN guest g ON guest = number WHERE g.name = 'Ann'", "20");
    }

    @Test
    void commitsThatGotThroughJustBeforeACrashAreNotMadeAgain() throws Exception {
        north("INSERT INTO guest (number, name, remark) VALUES ('S1', 'Ann', 'of Ann')");
        attach("north");
        stopAttach("north");
        north("UPDATE guest SET by_north = 'on Ann'");
        north("INSERT INTO guest (number, name, remark) VALUES ('S2', 'Bob', 'of Bob')");
        north("UPDATE guest SET number = name; UPDATE guest SET number = CASE name WHEN 'Ann' THEN 'S2' ELSE 'S1' END");
        north("ALTER TABLE crosswalk.outbox ADD CONSTRAINT crash CHECK (transaction IS NULL) NOT VALID");
        startAttach("north");
        awaitAtPeer("north", GUESTS, "S1,Bob,,", "S2,Ann,on Ann,");
        stopAttach("north");

        north("ALTER TABLE crosswalk.outbox DROP CONSTRAINT crash; UPDATE guest SET by_south = name");
        attach("north");

        awaitAtBoth(GUESTS, "S1|Bob||Bob", "S2|Ann|on Ann|Ann");
        assertThat(north("SELECT remark FROM guest ORDER BY number; TABLE crosswalk.held; TABLE crosswalk.orphaned"))
                .isEqualTo("of Bob\nof Ann");
    }

    @Test
    void aValueThatThePeerCannotReadHoldsNoCommitBesideIt() throws Exception {
        attach("north");
        stopAttach("north");
        north("INSERT INTO guest (number) VALUES ('S1')");
        north("INSERT INTO guest (number, weight) VALUES ('S2', 1e1500)");
        north("INSERT INTO guest (number, weight) VALUES ('S4', 1e5000)");
        north("INSERT INTO guest (number) VALUES ('S3')");

        attach("north");

        awaitAtPeer("south", GUESTS, "S1,,,", "S3,,,");
        awaitHeld(2);
    }

    @Test
    void aStartEndsPartsOfWhichTheDatabaseKnowsNothing() throws Exception {
        attach("north");
        stopAttach("north");
        PeerClient.of(registry.folder, registry.network.peer("north")).commit("""
                {"more": true, "edits": [{"op": "insert", "table": "guest", "row": {"number": "S1"}}]}""".getBytes(UTF_8));
        attach("north");

        awaitAtBoth(GUESTS, "S1|||");
    }

    @Test
    void noQueryAtThePeerSeesPartOfAVeryLargeCommit() throws Exception {
        attach("north");
        north("INSERT INTO sitting (id) SELECT generate_series(1, %d)".formatted(10 * MOST_ROWS));

        await("it shows", () -> {
            int count = Integer.parseInt(
                    registry.rows("north", "SELECT count(*) FROM sitting").getFirst());
            assertThat(count).isIn(0, 10 * MOST_ROWS);
            return count > 0;
        });
    }

    @Test
    void aCommitThatNeedsPartsIsNotSentUntilThatIsAllowed() throws Exception {
        consents.clear();
        attach("north");
        north("INSERT INTO sitting (id) SELECT generate_series(1, %d)".formatted(MOST_ROWS));
        awaitAtBoth("SELECT count(*) FROM sitting", String.valueOf(MOST_ROWS));

        north("UPDATE sitting SET seats = 1; INSERT INTO sitting (id, seats) VALUES (0, 1)");
        awaitEnd("run attach with --in-parts");
        assertThat(registry.rows("north", "SELECT id FROM sitting WHERE seats = 1"))
                .isEmpty();

        stopAttach("north");
        consents.add(Consent.IN_PARTS);
        attach("north");
        awaitAtBoth("SELECT sum(seats) FROM sitting", String.valueOf(MOST_ROWS + 1));
    }

    @Test
    void itCanAlsoBeTakenBackAndRepeatedAsSmallerOnes() throws Exception {
        consents.clear();
        attach("north");
        north("INSERT INTO sitting (id) SELECT generate_series(0, %d)".formatted(MOST_ROWS));
        awaitEnd("run attach with --in-parts");

        stopAttach("north");
        north("DELETE FROM sitting");
        attach("north");
        north("INSERT INTO sitting (id) VALUES (0); COMMIT; INSERT INTO sitting (id) SELECT generate_series(1, %d)"
                .formatted(MOST_ROWS));

        awaitAtBoth("SELECT count(*) FROM sitting", String.valueOf(MOST_ROWS + 1));
    }

    @Test
    void aReloadWithOneBadValueIsHeldWhole() throws Exception {
        vouchesForChangedRows = true;
        north("INSERT INTO guest (number, weight) VALUES ('S1', 1), ('S2', 1)");
        attach("north");

        north("TRUNCATE guest CASCADE; INSERT INTO guest (number, weight) VALUES ('S1', 2), ('S2', 'NaN')");

        awaitHeld(1);
        north("INSERT INTO sitting (id) VALUES (1)");
        awaitAtBoth("SELECT id FROM sitting", "1");
        assertThat(registry.rows("south", "SELECT weight FROM guest")).containsExactly("1", "1");
        north("UPDATE guest SET weight = 2");
        awaitAtBoth("SELECT weight FROM guest", "2", "2");
    }

    @Test
    void aLaterEditThatLosesToWhatAComparisonFindsIsNamed() throws Exception {
        vouchesForChangedRows = true;
        sql("south", "INSERT INTO sitting (id, seats) VALUES (1, 5)");
        attach("south");
        registry.ok("wait");
        stopAttach("south");
        sql(
                "south",
                "SELECT pg_drop_replication_slot(slot) FROM crosswalk.state; COMMIT; UPDATE sitting SET seats = 6");
        String later = registry.commit("north", "UPDATE sitting SET seats = 9");

        attach("south");
        registry.ok("wait");

        var outcome = registry.run("arrived", later);
        assertThat(outcome.exitCode()).isOne();
        assertThat(outcome.out() + outcome.err()).contains("sitting", "lost");
    }
}
