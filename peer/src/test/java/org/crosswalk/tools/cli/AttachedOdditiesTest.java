package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.await;

import java.nio.file.Files;
import java.sql.Connection;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rare features of PostgreSQL, each of which is followed, held or refused. */
class AttachedOdditiesTest extends WithLikeCampuses {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE guest ADD UNIQUE (name) DEFERRABLE                      | DEFERRABLE
            CREATE TABLE former () INHERITS (guest)                             | inherit
            ALTER TABLE student REPLICA IDENTITY USING INDEX student_number_key | REPLICA IDENTITY
            """)
    void whatCannotBeFollowedIsNoticedWhileAttached(String statement, String cause) throws Exception {
        attach("north");
        north(statement);
        awaitEnd(cause);
    }

    @Test
    void theIndexOfTheKeyMayBeTheReplicaIdentity() throws Exception {
        north("INSERT INTO sitting (id) VALUES (1), (2)");
        attach("north");
        north("ALTER TABLE sitting REPLICA IDENTITY USING INDEX sitting_pkey");
        north("DELETE FROM sitting WHERE id = 1; UPDATE sitting SET id = 3");

        awaitAtBoth("SELECT id FROM sitting", "3");
        assertThat(said("north")).doesNotContain("compared");
    }

    @Test
    void aUniqueRuleStandsInForAPrimaryKeyOnceTheLogTellsIt() throws Exception {
        north(
                "ALTER TABLE sitting DROP CONSTRAINT sitting_pkey, ADD UNIQUE (id); INSERT INTO sitting (id) VALUES (1), (2)");
        String advice = "ALTER TABLE sitting REPLICA IDENTITY USING INDEX sitting_id_key";
        attach("north");
        awaitEnd(advice);
        north("UPDATE sitting SET seats = 5");

        north(advice);
        attach("north");
        north("DELETE FROM sitting WHERE id = 1; UPDATE sitting SET id = 3");

        awaitAtBoth("SELECT id, seats FROM sitting", "3|5");
        registry.ok(
                "init",
                "west",
                "--postgres",
                postgres.url("admin").replaceFirst("postgres$", "north"),
                "--tables",
                "sitting");
        assertThat(registry.folder.resolve("peers/west/schema.sql")).content().contains("PRIMARY KEY (id)");
    }

    @Test
    void aDefaultThatCountsTheRowsGivesEachAnIdOfItsOwn() throws Exception {
        north("""
                CREATE FUNCTION next_id() RETURNS integer LANGUAGE sql AS 'SELECT coalesce(max(id), 0) + 1 FROM student';
                ALTER TABLE student ALTER id SET DEFAULT next_id(), ADD CHECK (name <> 'Held')""");
        attach("north");
        south("INSERT INTO student (number, name) VALUES ('S1', 'Ann'), ('S2', 'Bob')");
        awaitRows("north", "SELECT id FROM student ORDER BY 1", "1", "2");
        south("INSERT INTO student (number, name) VALUES ('S3', 'Held')");
        awaitHeld(1);
        south("INSERT INTO student (number, name) VALUES ('S4', 'Dan')");

        awaitRows("north", "SELECT id FROM student ORDER BY 1", "1", "2", "4");
    }

    @Test
    void aStrayByteInAnUnsharedColumnStopsNothing() throws Exception {
        attachInSqlAscii();
        north("INSERT INTO guest (number, name, remark) VALUES ('S1', 'Zoë', E'Ren\\351e')");
        south("UPDATE guest SET by_south = 'é'");
        awaitAtPeer("south", "SELECT name FROM guest", "Zoë");
        south("UPDATE guest SET by_south = 'ü'");

        awaitAtBoth(GUESTS, "S1|Zoë||ü");
        assertThat(said("north")).doesNotContain("compared");
    }

    @Test
    void oneInASharedColumnIsNamedAndWaitsForItsCorrection() throws Exception {
        attachInSqlAscii();
        north("INSERT INTO guest (number, name) VALUES ('S1', E'Ren\\351e')");
        await("attach has met it", () -> said("north").contains("Trying again"));
        assertThat(said("north")).contains("guest.name has had a text that is no UTF-8");
        north("UPDATE guest SET name = 'Renée'");

        awaitAtBoth(GUESTS, "S1|Renée||");
    }

    private void attachInSqlAscii() throws Exception {
        sql("postgres", "DROP DATABASE north");
        sql("postgres", "CREATE DATABASE north ENCODING 'SQL_ASCII' TEMPLATE template0");
        north(Files.readString(network().resolve("peers/north/schema.sql")) + "ALTER TABLE guest ADD remark text");
        attach("north");
    }

    @Test
    void aDomainsDefaultGivesIds() throws Exception {
        north("""
                CREATE SEQUENCE ids START 70; CREATE DOMAIN id AS integer DEFAULT nextval('ids');
                ALTER TABLE student ALTER id DROP DEFAULT, ALTER id TYPE id""");
        attach("north");
        south("INSERT INTO student (number, name) VALUES ('S1', 'Ann')");
        awaitRows("north", "SELECT id FROM student", "70");
    }

    @Test
    void anAuditTriggerThatFailsHoldsOnlyItsArrival() throws Exception {
        north("""
                CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM current_setting('app.clerk'); RETURN NULL; END $$;
                CREATE TRIGGER audit AFTER INSERT ON sitting FOR EACH ROW EXECUTE FUNCTION audit(); ALTER TABLE sitting ENABLE ALWAYS TRIGGER audit""");
        assertHeldAlone("INSERT INTO sitting (id) VALUES (1)", "app.clerk");
    }

    @Test
    void halfAReferenceIsHeldUnderMatchFull() throws Exception {
        north("CREATE TABLE room (seats integer, note text, UNIQUE (seats, note));"
                + "ALTER TABLE sitting ADD FOREIGN KEY (seats, note) REFERENCES room (seats, note) MATCH FULL");
        assertHeldAlone("INSERT INTO sitting (id, seats) VALUES (1, 5)", "in room");
    }

    @Test
    void moneyWithAnotherDecimalMarkIsHeld() throws Exception {
        north("ALTER TABLE sitting ALTER note TYPE money USING NULL");
        south("INSERT INTO sitting (id, note) VALUES (1, '12.5'), (2, '$1,200'), (3, NULL)");
        assertHeldAlone("INSERT INTO sitting (id, note) VALUES (4, '12,50')", "lc_monetary");

        north("UPDATE sitting SET note = 2 * note");
        awaitAtPeer("south", "SELECT note FROM sitting WHERE id < 3 ORDER BY id", "$25.00", "\"$2,400.00\"");
    }

    private void assertHeldAlone(String arrival, String reason) throws Exception {
        attach("north");
        south(arrival);
        south("INSERT INTO guest (number) VALUES ('S1')");
        awaitRows("north", GUESTS, "S1|||");
        assertThat(north("SELECT reason FROM crosswalk.held")).contains(reason);
    }

    @Test
    void aColumnThatIsAlwaysGeneratedTakesACorrection() throws Exception {
        north(
                "ALTER TABLE sitting ALTER seats SET NOT NULL, ALTER seats ADD GENERATED ALWAYS AS IDENTITY; INSERT INTO sitting (id) VALUES (1)");
        attach("north");
        registry.ok("wait");
        south("UPDATE sitting SET seats = 9");
        awaitRows("north", "SELECT seats FROM sitting", "9");
    }

    @Test
    void aStartDoesNotWaitForAVacuum() throws Exception {
        attach("north");
        stopAttach("north");
        try (Connection vacuum = postgres.connect("north");
                Statement statement = vacuum.createStatement()) {
            statement.execute("BEGIN; LOCK guest IN SHARE UPDATE EXCLUSIVE MODE");
            attach("north");
            assertThat(said("north")).contains("Attached");
        }
    }

    @Test
    void aLabelThatIsRenamedInAKeyOrAnArrayTravels() throws Exception {
        north("""
                CREATE TYPE kind AS ENUM ('old'); ALTER TABLE visit DROP CONSTRAINT visit_guest_fkey;
                ALTER TABLE guest ALTER number TYPE kind USING NULL, ALTER name TYPE kind[] USING NULL;
                INSERT INTO guest (number, name) VALUES ('old', '{old}')""");
        attach("north");
        north("ALTER TYPE kind RENAME VALUE 'old' TO 'new'");
        awaitAtBoth(GUESTS, "new|{new}||");
    }

    @Test
    void noArrivalOverwritesARewriteOfItsRow() throws Exception {
        south("INSERT INTO sitting (id, seats) VALUES (1, 5)");
        attach("north");
        try (Connection migration = postgres.connect("north");
                Statement statement = migration.createStatement()) {
            statement.execute("BEGIN; ALTER TABLE sitting ALTER seats TYPE integer USING 10 * seats");
            south("UPDATE sitting SET note = 'moved'");
            statement.execute("COMMIT");
        }
        awaitAtBoth("SELECT seats, note FROM sitting", "50|moved");
    }

    @Test
    void initNamesAPartitionThatHasRulesOfItsOwn() throws Exception {
        north("""
                CREATE TABLE mark (term integer PRIMARY KEY, grade integer CHECK (grade > 0)) PARTITION BY LIST (term);
                CREATE TABLE capped PARTITION OF mark (CHECK (grade < 9)) FOR VALUES IN (1); CREATE TABLE plain PARTITION OF mark DEFAULT""");
        var said = registry.run(
                "init",
                "west",
                "--postgres",
                postgres.url("admin").replaceFirst("postgres$", "north"),
                "--tables",
                "mark");

        assertThat(said.exitCode()).as(said.err()).isZero();
        assertThat(said.out() + said.err())
                .contains("public.capped: it is a partition")
                .doesNotContain("public.plain");
    }

    @Test
    void aReferenceToAnUnsharedColumnHoldsOnlyTheDeleteOfItsRow() throws Exception {
        south("INSERT INTO sitting (id) VALUES (1), (2)");
        attach("north");
        stopAttach("north");
        north("""
                ALTER TABLE sitting ADD card integer UNIQUE; UPDATE sitting SET card = 10 * id;
                CREATE TABLE loan (card integer REFERENCES sitting (card)); INSERT INTO loan VALUES (10)""");
        south("DELETE FROM sitting WHERE id = 2");
        assertHeldAlone("DELETE FROM sitting", "loan needs 10");
        assertThat(north("SELECT id FROM sitting")).isEqualTo("1");
    }
}
