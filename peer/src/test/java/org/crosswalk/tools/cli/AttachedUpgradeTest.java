package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A database that an earlier release has attached goes on. */
class AttachedUpgradeTest extends WithLikeCampuses {
    private static final int LAST_RELEASED = 14;

    @ParameterizedTest
    @ValueSource(ints = {11, 12, 13, 14})
    void whatWasHeldOrUnsentGoesOn(int format) throws Exception {
        north("INSERT INTO guest (number, name) VALUES ('G1', 'Ann'), ('G2', 'Bob'), ('G5', 'Eve')");
        attach("north");
        awaitAtPeer("south", "SELECT count(*) FROM guest", "3");
        stopAs(format);
        south("UPDATE guest SET by_south = name");
        run("commits-of-format-" + Math.min(format, 12));

        attach("north");
        north("UPDATE guest SET weight = NULL");

        awaitAtBoth(GUESTS, "G2|Ann||Ann", "G3|Bob||Bob", "G5|Eva||Eve");
    }

    @ParameterizedTest
    @ValueSource(ints = {11, 12, 13})
    void aNewNumberIsFollowedPastAVacuum(int format) throws Exception {
        attachAnnAndBob();
        stopAs(format);
        north("UPDATE student SET number = 'S7' WHERE name = 'Ann'");
        north("VACUUM FULL");

        assertStudents("S7,Ann,Ann", "S2,Bob,Bob");
    }

    @ParameterizedTest
    @ValueSource(ints = {11, 12, 13})
    void aRewriteOfKeysIsNoticed(int format) throws Exception {
        attachAnnAndBob();
        stopAs(format);
        north("ALTER TABLE student ALTER id TYPE integer USING 3 - id");
        north("UPDATE student SET name = 'Anna' WHERE name = 'Ann'");

        assertStudents("S1,Anna,Ann", "S2,Bob,Bob");
    }

    private void attachAnnAndBob() throws Exception {
        north("INSERT INTO student (number, name) VALUES ('S1', 'Ann'), ('S2', 'Bob')");
        attach("north");
        registry.ok("wait");
    }

    private void assertStudents(String... rows) throws Exception {
        south("UPDATE student SET by_south = name");
        attach("north");
        registry.ok("wait");
        assertThat(registry.rows("south", "SELECT number, name, by_south FROM student ORDER BY name"))
                .containsExactly(rows);
    }

    private void stopAs(int format) throws Exception {
        stopAttach("north");
        for (int later = LAST_RELEASED; later >= format; later--) {
            run("state-of-format-" + later);
        }
    }

    private void run(String script) throws Exception {
        north(Files.readString(Path.of("src/test/resources/postgres", script + ".sql")));
    }
}
