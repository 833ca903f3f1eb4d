package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The host's database counts as a laptop: what it has done to a visitor's exams gets home, also if the visit has ended meanwhile. */
class AttachedVisitsTest extends WithLikeCampuses {
    private static final String GRADES = "SELECT course, grade FROM exam ORDER BY 1";
    private static final String REGRADE = "UPDATE exam SET grade = 9 WHERE course = 'LAW';";

    @Override
    Path network() {
        return Path.of("src/test/resources/networks/attached-visits");
    }

    @BeforeEach
    void visit() throws Exception {
        attach("north");
        south(
                "INSERT INTO guest VALUES ('S1', 'Ada'); INSERT INTO visit VALUES ('S1'); INSERT INTO exam VALUES ('S1', 'ART', 4), ('S1', 'LAW', 5)");
        awaitRows("north", GRADES, "ART|4", "LAW|5");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRegradeAndADeleteThatHaveWaited(boolean isLong) throws Exception {
        if (isLong) {
            stopForLong();
        }
        stopAttach("north");
        north(REGRADE + "DELETE FROM exam WHERE course = 'ART'");
        south("DELETE FROM visit");
        attach("north");

        awaitAtPeer("south", GRADES, "LAW,9");
        assertThatSheHasLeft();
    }

    @Test
    void aRegradeWhoseTransactionIsOpenAtTheEnd() throws Exception {
        try (Connection application = postgres.connect("north");
                Statement statement = application.createStatement()) {
            statement.execute("BEGIN;" + REGRADE);
            south("DELETE FROM visit");
            awaitRows("north", "SELECT count(*) FROM crosswalk.inbox", "1");
            statement.execute("COMMIT");
        }

        awaitAtPeer("south", GRADES, "ART,4", "LAW,9");
        assertThatSheHasLeft();
    }

    @Test
    void oneOfAnExamThatHomeHasDeletedIsListed() throws Exception {
        stopAttach("north");
        north(REGRADE);
        south("DELETE FROM exam WHERE course = 'LAW'");
        attach("north");

        awaitAtBoth(GRADES, "ART|4");
        assertThat(north("SELECT changes FROM crosswalk.orphaned")).contains("LAW");
    }

    @Test
    @ExpectedToFail("a row that has left takes no new key")
    void aNewNumberThatHasWaited() throws Exception {
        stopAttach("north");
        north("UPDATE guest SET number = 'S2'");
        south("DELETE FROM visit");
        attach("north");
        registry.ok("wait");

        assertThat(north("TABLE crosswalk.orphaned")).isEmpty();
    }

    @Test
    @ExpectedToFail("a delete ends with the arrival that removes its row")
    void aDeleteWhoseTransactionIsOpenAtTheEnd() throws Exception {
        try (Connection application = postgres.connect("north");
                Statement statement = application.createStatement()) {
            statement.execute("BEGIN; DELETE FROM exam WHERE course = 'ART'");
            south("DELETE FROM visit");
            awaitRows("north", "SELECT count(*) FROM crosswalk.inbox", "1");
            statement.execute("COMMIT");
        }
        awaitRows(
                "north",
                "SELECT count(*) FROM guest UNION ALL SELECT count(*) FROM crosswalk.outbox WHERE transaction IS NULL",
                "0",
                "0");
        registry.ok("wait");

        assertThat(registry.rows("south", GRADES)).containsExactly("LAW,5");
    }

    private void assertThatSheHasLeft() throws Exception {
        awaitRows("north", "SELECT count(*) FROM guest", "0");
        awaitHeld(0);
        assertThat(north("TABLE crosswalk.orphaned; TABLE exam")).isEmpty();
    }
}
