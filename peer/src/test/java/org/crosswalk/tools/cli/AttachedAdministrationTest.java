package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.await;

import java.sql.Connection;
import java.sql.Statement;
import org.junit.jupiter.api.Test;

/** An administrator's ordinary work is noticed before the next change is applied, and PostgreSQL comes first. */
class AttachedAdministrationTest extends WithLikeCampuses {
    @Test
    void attachIsNeverTheSynchronousStandbyAndStillFreesTheLog() throws Exception {
        north("INSERT INTO guest (number) VALUES ('S1')");
        attach("north");
        north("UPDATE guest SET name = 'Ann'");
        String written = north("SELECT pg_current_wal_lsn()");

        // PostgreSQL chooses its synchronous standbys among those that report a flushed position.
        await("the log is freed", () -> {
            assertThat(north("SELECT flush_lsn FROM pg_stat_replication WHERE flush_lsn IS NOT NULL"))
                    .isEmpty();
            return north("SELECT confirmed_flush_lsn >= '" + written + "' FROM pg_replication_slots")
                    .equals("t");
        });
        registry.stop("north");
        north("UPDATE guest SET name = 'Anna'");
        awaitRows(
                "north",
                "SELECT confirmed_flush_lsn >= '" + north("SELECT pg_current_wal_lsn()")
                        + "' FROM pg_replication_slots",
                "t");
    }

    @Test
    void anIdIsCommittedBeforeThePeerHearsOfIt() throws Exception {
        // The commit of whoever has drawn an id waits for a lock.
        north("""
                CREATE TABLE drawn (id serial);
                CREATE FUNCTION pause() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(7); RETURN NULL; END';
                CREATE CONSTRAINT TRIGGER pause AFTER INSERT ON drawn INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION pause();
                ALTER TABLE drawn ENABLE ALWAYS TRIGGER pause;
                CREATE FUNCTION draw() RETURNS integer LANGUAGE sql AS 'INSERT INTO drawn DEFAULT VALUES RETURNING id';
                ALTER TABLE student ALTER id SET DEFAULT draw()""");
        attach("north");

        try (Connection application = postgres.connect("north");
                Statement statement = application.createStatement()) {
            statement.execute("SELECT pg_advisory_lock(7)");
            south("INSERT INTO student (number, name) VALUES ('S1', 'Ann')");
            awaitRows("north", "SELECT count(*) FROM pg_locks WHERE NOT granted", "1");
            assertThat(registry.rows("north", "SELECT name FROM student WHERE id = 1"))
                    .isEmpty();
        }

        awaitRows("north", "SELECT id, name FROM student", "1|Ann");
    }

    @Test
    void aSlotThatWasAdvancedIsNoticed() throws Exception {
        attach("north");
        stopAttach("north");
        north("INSERT INTO guest (number) VALUES ('S1')");
        north("SELECT pg_replication_slot_advance(slot, pg_current_wal_lsn()) FROM crosswalk.state");

        attach("north");

        awaitAtBoth(GUESTS, "S1|||");
    }

    @Test
    void aCopyBesideItsOriginalGetsASlotOfItsOwn() throws Exception {
        attach("north");
        stopAttach("north");
        backUp();
        sql("postgres", "ALTER DATABASE north RENAME TO former; ALTER DATABASE backup RENAME TO north");

        attach("north");
        north("INSERT INTO guest (number) VALUES ('S1')");

        awaitAtBoth(GUESTS, "S1|||");
        sql("postgres", "DROP DATABASE former");
    }

    @Test
    void aNewForeignKeyHoldsTheNextArrival() throws Exception {
        south("INSERT INTO guest (number) VALUES ('S1')");
        attach("north");

        north("CREATE TABLE fee (guest text REFERENCES guest); INSERT INTO fee VALUES ('S1')");
        south("DELETE FROM guest");

        awaitHeld(1);
        assertThat(north(GUESTS)).isEqualTo("S1|||");
    }

    @Test
    void whatIsDoneToAPartitionIsNoticed() throws Exception {
        north("""
                ALTER TABLE sitting RENAME TO plain; CREATE TABLE sitting (LIKE plain INCLUDING ALL) PARTITION BY RANGE (id); DROP TABLE plain;
                CREATE TABLE low PARTITION OF sitting DEFAULT; CREATE TABLE room (seats integer PRIMARY KEY);
                ALTER TABLE low ADD FOREIGN KEY (seats) REFERENCES room; INSERT INTO sitting (id) VALUES (1)""");
        attach("north");

        north("TRUNCATE low; INSERT INTO sitting (id) VALUES (2)");
        awaitAtPeer("north", "SELECT max(id) FROM sitting", "2");
        assertThat(registry.rows("north", "SELECT id FROM sitting")).containsExactly("2");

        north(
                "ALTER TABLE sitting DETACH PARTITION low; INSERT INTO low (id) VALUES (3); ALTER TABLE sitting ATTACH PARTITION low DEFAULT");
        awaitAtBoth("SELECT id FROM sitting ORDER BY 1", "2", "3");

        south("UPDATE sitting SET seats = 7");
        awaitHeld(1);

        north("CREATE UNLOGGED TABLE high PARTITION OF sitting FOR VALUES FROM (100) TO (200)");
        awaitEnd("high is unlogged");
    }

    @Test
    void noArrivalOverwritesACommitInASwappedTable() throws Exception {
        vouchesForChangedRows = true;
        south("INSERT INTO sitting (id, seats) VALUES (1, 5)");
        attach("north");

        north("""
                BEGIN; LOCK sitting; CREATE TABLE fresh (LIKE sitting INCLUDING ALL); INSERT INTO fresh TABLE sitting;
                ALTER TABLE sitting RENAME TO former; ALTER TABLE fresh RENAME TO sitting; UPDATE sitting SET note = 'of north'; COMMIT""");
        south("UPDATE sitting SET note = 'of south'");

        await(
                "the peer has the commit",
                () -> registry.ok("why", "north", "sitting", "id=1").contains("of north"));
    }

    @Test
    void namesakesStayUnshared() throws Exception {
        north("INSERT INTO sitting (id, note) VALUES (1, 'shared')");
        attach("north");
        north("CREATE SCHEMA archive; CREATE TABLE archive.sitting (LIKE sitting INCLUDING ALL)");

        try (Connection job = postgres.connect("south");
                Statement statement = job.createStatement()) {
            // A new slot would wait for this.
            statement.execute("BEGIN; CREATE TABLE other ()");
            north("ALTER TABLE sitting ADD \"Note\" text; UPDATE sitting SET \"Note\" = 'secret', seats = 1");
            awaitAtBoth("SELECT seats, note FROM sitting", "1|shared");
        }
        north("ALTER TABLE sitting RENAME TO session");

        awaitEnd("no such table");
        assertThat(registry.rows("north", "SELECT note FROM sitting")).containsExactly("shared");
    }

    @Test
    void aChangedTypeSendsWhatItChangedAndGuessesNothing() throws Exception {
        north("""
                CREATE TYPE outcome AS ENUM ('passed', 'absent'); ALTER TABLE sitting ALTER note TYPE outcome USING NULL;
                INSERT INTO sitting (id, note, passed) VALUES (1, 'absent', true); INSERT INTO guest (number, weight) VALUES ('S1', 7.5)""");
        attach("north");

        north("ALTER TYPE outcome RENAME VALUE 'absent' TO 'excused'");
        awaitAtBoth("SELECT note FROM sitting", "excused");
        north("ALTER TABLE sitting ALTER note TYPE text; DROP TYPE outcome");
        north("ALTER TABLE guest ALTER weight TYPE integer");
        awaitAtBoth("SELECT weight FROM guest", "8");
        north("ALTER TABLE sitting ALTER passed TYPE text USING 'yes'");

        awaitHeld(1);
        assertThat(registry.rows("north", "SELECT id FROM sitting WHERE passed"))
                .containsExactly("1");
    }

    @Test
    void aKeyThatOnlyChangesItsCaseIsCompared() throws Exception {
        north("""
                CREATE EXTENSION citext; ALTER TABLE visit DROP CONSTRAINT visit_guest_fkey; ALTER TABLE guest ALTER number TYPE citext;
                INSERT INTO guest (number) VALUES ('S1')""");
        attach("north");

        north("ALTER TABLE guest ALTER number TYPE citext USING lower(number)");

        awaitAtBoth(GUESTS, "s1|||");
    }

    @Test
    void theCopiesShowNobodyWhatAPolicyHides() throws Exception {
        north("INSERT INTO guest (number) VALUES ('S1'); ALTER TABLE guest ENABLE ROW LEVEL SECURITY");

        attach("north");

        assertThat(north("SET ROLE pg_read_all_data; TABLE crosswalk._guest; TABLE crosswalk.outbox"))
                .isEmpty();
    }

    @Test
    void theStatusFailsWhileNothingCanTravelAndNoIdleSessionIsEnded() throws Exception {
        north("ALTER DATABASE north SET idle_session_timeout = '15s'");
        attach("north");

        try (Connection application = postgres.connect("north");
                Statement statement = application.createStatement()) {
            statement.execute("BEGIN; LOCK crosswalk.state");
            await("the status fails", () -> {
                Thread.sleep(500);
                return registry.run("status").out().contains("STOPPED: attach waits");
            });
            // Nor would a shutdown wait for the stream.
            awaitRows("north", "SELECT count(*) FROM pg_stat_replication", "0");
        }

        north("INSERT INTO guest (number) VALUES ('S1')");
        awaitAtBoth(GUESTS, "S1|||");
        assertThat(said("north")).doesNotContain("idle-session");
    }
}
