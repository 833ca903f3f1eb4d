package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.stream.Stream;

/** Two campuses with the same tables, whose mappings go both ways. */
abstract class WithLikeCampuses extends WithTwoDatabases {
    static final String EXAMS =
            "SELECT number, s.name, term, e.name FROM student s LEFT JOIN exam e ON student = s.id ORDER BY 1, 3";
    static final String GUESTS = "SELECT number, name, by_north, by_south FROM guest ORDER BY 1";

    @Override
    Path network() {
        return Path.of("src/test/resources/networks/attached-alike");
    }

    /** One commit in north's database. */
    String north(String statements) throws SQLException {
        return sql("north", statements);
    }

    /** One transaction at south's peer. */
    void south(String statements) {
        registry.commit("south", "BEGIN; " + statements + "; COMMIT");
    }

    /** With an exam that has her name too. */
    static String student(String number, String name) {
        return "WITH s AS (INSERT INTO student (number, name) VALUES ('%s', '%s') RETURNING *) INSERT INTO exam (student, term, name) SELECT id, 1, name FROM s;"
                .formatted(number, name);
    }

    /** At south's peer, and then in north's database. */
    void awaitAtBoth(String query, String... rows) throws Exception {
        awaitAtPeer(
                "south",
                query,
                Stream.of(rows).map(row -> row.replace('|', ',')).toArray(String[]::new));
        awaitRows("north", query, rows);
    }

    /** The peer answers 410 for this place, as it does for one that is long past. */
    void stopForLong() throws Exception {
        stopAttach("north");
        north("UPDATE crosswalk.state SET event = '0-0'");
    }

    Registry.Outcome detach() throws Exception {
        stopAttach("north");
        return registry.run(
                "attach", "north", "--postgres", postgres.url("admin").replaceFirst("postgres$", "north"), "--detach");
    }

    void assumePublicationsCanFilter() throws SQLException {
        assumeTrue(Integer.parseInt(north("SHOW server_version_num")) >= 150_000);
    }

    /** For the commits that attach has yet to read. */
    void letAnHourPass(String database) throws SQLException {
        sql(database, """
                CREATE FUNCTION age() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.since = NEW.since - interval '1 hour'; RETURN NEW; END $$;
                CREATE TRIGGER an_hour_passes BEFORE INSERT ON crosswalk.outbox FOR EACH ROW EXECUTE FUNCTION age();
                ALTER TABLE crosswalk.outbox ENABLE ALWAYS TRIGGER an_hour_passes""");
    }

    void awaitHeld(int count) throws Exception {
        awaitRows("north", "SELECT count(*) FROM crosswalk.held", String.valueOf(count));
    }

    void awaitEnd(String words) throws Exception {
        await("attach has ended", () -> !isAttached("north"));
        assertThat(said("north")).contains(words);
    }

    /** Until all other rows have been exchanged. */
    void awaitDoubt(String words) throws Exception {
        await("attach has started", () -> said("north").contains("Attached") || !isAttached("north"));
        assertThat(north("SELECT reason FROM crosswalk.held WHERE refused_by = 'attach'"))
                .contains(words);
        registry.ok("wait");
    }
}
