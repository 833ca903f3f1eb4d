package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.await;

import java.sql.Connection;
import java.sql.Statement;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.Test;

/** A campus's pools, replicas, backups and settings go on as they did before its database was attached. */
class AttachedBesideOtherToolsTest extends WithLikeCampuses {
    @Test
    void aPoolIsRefusedAndKeepsItsSettings() throws Exception {
        north("ALTER DATABASE north SET statement_timeout = '1h'");
        int port = TestNetwork.freePort();
        Process pool = postgres.startPool(port);
        try {
            await("the pool listens", () -> Postgres.isListening(port));
            String url = "postgresql://admin@127.0.0.1:" + port + "/north";

            var outcome = registry.run("attach", "north", "--postgres", url);

            assertThat(outcome.err()).contains("is a pool", "give the host and port of PostgreSQL itself");
            assertThat(postgres.client(
                            "psql",
                            "-XAt",
                            "-d",
                            url,
                            "-c",
                            "SHOW session_replication_role",
                            "-c",
                            "SHOW statement_timeout"))
                    .isEqualTo("origin\n1h\n");
            assertThat(north("SELECT to_regnamespace('crosswalk')")).isEmpty();
        } finally {
            pool.destroyForcibly().waitFor();
        }
        attach("north");
        assertThat(said("north")).contains("Attached");
    }

    @Test
    void aLockTimeoutOfTheApplicationsDoesNotKeepItFromStarting() throws Exception {
        north("ALTER DATABASE north SET lock_timeout = '100ms'");
        try (Connection job = postgres.connect("south");
                Statement statement = job.createStatement()) {
            statement.execute("BEGIN; SELECT pg_current_xact_id()");
            startAttach("north");
            awaitRows("north", "SELECT count(*) FROM pg_locks WHERE waitstart < now() - interval '1 second'", "1");
            statement.execute("COMMIT");
        }
        await("attach has started", () -> said("north").contains("Attached"));
        assertThat(said("north")).doesNotContain("Trying again");
    }

    @Test
    void aPublicationOfAllTablesIsRefusedUntilItNamesItsSchemas() throws Exception {
        assumePublicationsCanFilter();
        north("CREATE PUBLICATION reports FOR ALL TABLES");
        attach("north");
        awaitEnd("the publication reports is FOR ALL TABLES");
        assertThat(north("SELECT to_regnamespace('crosswalk')")).isEmpty();

        north("DROP PUBLICATION reports; CREATE PUBLICATION reports FOR TABLES IN SCHEMA public");
        attach("north");

        assertThat(said("north")).contains("Attached");
        assertThat(north("SELECT DISTINCT schemaname FROM pg_publication_tables WHERE pubname = 'reports'"))
                .isEqualTo("public");
    }

    @Test
    void aRoleThatCouldDumpTheDatabaseStillCanAndNoOtherGainsARight() throws Exception {
        north("""
                CREATE ROLE backup; GRANT SELECT ON ALL TABLES IN SCHEMA public TO backup; GRANT SELECT ON ALL SEQUENCES IN SCHEMA public TO backup;
                CREATE ROLE porter; GRANT SELECT ON guest TO porter""");
        attach("north");

        assertThat(postgres.client(
                        "pg_dump", "-d", postgres.url("admin").replaceFirst("postgres$", "north"), "--role", "backup"))
                .contains("COPY crosswalk.state");
        assertThat(north("SELECT has_schema_privilege('porter', 'crosswalk', 'USAGE')"))
                .isEqualTo("f");
    }

    @Test
    void mostRoundsWriteNothingWhileNobodyEdits() throws Exception {
        String nextTransaction = "SELECT pg_snapshot_xmax(pg_current_snapshot())";
        attach("north");

        await("no transaction has written for several rounds", () -> {
            String before = north(nextTransaction);
            return north("SELECT pg_sleep(3)").isEmpty()
                    && north(nextTransaction).equals(before);
        });
        north("INSERT INTO guest (number) VALUES ('S1')");
        awaitAtBoth(GUESTS, "S1|||");
    }

    @Test
    void anEmptyPartitionWaitsForNoOpenTransactionButOneWithRowsIsCompared() throws Exception {
        north("""
                ALTER TABLE sitting RENAME TO plain; CREATE TABLE sitting (LIKE plain INCLUDING ALL) PARTITION BY LIST (id); DROP TABLE plain;
                CREATE TABLE first PARTITION OF sitting FOR VALUES IN (1)""");
        attach("north");
        try (Connection job = postgres.connect("south");
                Statement statement = job.createStatement()) {
            statement.execute("BEGIN; SELECT pg_current_xact_id()");
            north("CREATE TABLE second PARTITION OF sitting FOR VALUES IN (2)");
            south("INSERT INTO sitting (id) VALUES (1)");
            awaitAtBoth("SELECT id FROM sitting", "1");
            north("INSERT INTO sitting (id) VALUES (2)");
            awaitAtBoth("SELECT id FROM sitting ORDER BY 1", "1", "2");
        }

        north("""
                CREATE TABLE third (LIKE sitting INCLUDING ALL); INSERT INTO third (id) VALUES (3); ALTER TABLE sitting ATTACH PARTITION third FOR VALUES IN (3);
                CREATE TABLE fourth PARTITION OF sitting FOR VALUES IN (4)""");
        awaitAtBoth("SELECT id FROM sitting ORDER BY 1", "1", "2", "3");
    }

    @Test
    void noApplicationWaitsOrFailsForTheTriggersOfPartitionedTables() throws Exception {
        north("""
                DROP TABLE visit; ALTER TABLE guest RENAME TO plain_guest; ALTER TABLE sitting RENAME TO plain_sitting;
                CREATE TABLE guest (LIKE plain_guest INCLUDING ALL) PARTITION BY HASH (number);
                CREATE TABLE even PARTITION OF guest FOR VALUES WITH (MODULUS 2, REMAINDER 0);
                CREATE TABLE odd PARTITION OF guest FOR VALUES WITH (MODULUS 2, REMAINDER 1);
                CREATE TABLE sitting (LIKE plain_sitting INCLUDING ALL) PARTITION BY LIST (id); CREATE TABLE rest PARTITION OF sitting DEFAULT;
                CREATE TABLE visit (guest text, term integer, name text, by_north text, by_south text, weight numeric, PRIMARY KEY (guest, term));
                INSERT INTO guest (number, name) VALUES ('S1', 'Ann'); CREATE ROLE clerk; GRANT ALL ON guest, sitting TO clerk""");
        try (Connection job = postgres.connect("north");
                Statement statement = job.createStatement()) {
            statement.execute("BEGIN; INSERT INTO sitting (id) VALUES (1)");
            startAttach("north");
            awaitRows(
                    "north",
                    "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE '%(1)'",
                    "1");
            north(
                    "SET ROLE clerk; SET lock_timeout = '20s'; INSERT INTO sitting (id) VALUES (2); UPDATE guest SET by_north = 'note'");
            statement.execute("COMMIT");
        }
        await("attach has started", () -> said("north").contains("Attached"));
        registry.ok("wait");
        stopAttach("north");
        south("UPDATE guest SET by_south = 'appeal'");
        for (int number = 2; number <= 6; number++) {
            north("SET ROLE clerk; UPDATE guest SET number = 'S" + number + "'");
        }
        attach("north");

        awaitAtBoth(GUESTS, "S6|Ann|note|appeal");
    }
}
