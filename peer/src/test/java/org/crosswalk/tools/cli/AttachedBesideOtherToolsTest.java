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
}
