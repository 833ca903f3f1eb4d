package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.Statement;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Guests are keyed by their numbers. North's application writes on Ada's visits while her home gives her another number. */
class AttachedChildrenTest extends WithLikeCampuses {
    private static final String VISITS =
            "SELECT g.name, term, v.by_north FROM guest g JOIN visit v ON guest = number ORDER BY 1, 2";
    private static final String ENTER = "INSERT INTO visit (guest, term, by_north) VALUES ('S1', 2, 'new');";
    private static final String RENUMBER = "UPDATE guest SET number = 'S3' WHERE number = 'S1'";
    private static final String PASS = RENUMBER + "; UPDATE guest SET number = 'S1' WHERE number = 'S2'";
    private static final String SWAP = PASS + "; UPDATE guest SET number = 'S2' WHERE number = 'S3'";

    @BeforeEach
    void enrol() throws Exception {
        attach("north");
        south(
                "INSERT INTO guest (number, name) VALUES ('S1', 'Ada'), ('S2', 'Bob'); INSERT INTO visit (guest, term) VALUES ('S1', 1), ('S2', 1)");
        awaitAtBoth(VISITS, "Ada|1|", "Bob|1|");
    }

    @ParameterizedTest
    @ValueSource(strings = {RENUMBER, SWAP})
    void aVisitInAnOpenTransactionFollowsHer(String numbers) throws Exception {
        try (Connection application = postgres.connect("north");
                Statement statement = application.createStatement()) {
            statement.execute("BEGIN;" + ENTER);
            south(numbers);
            awaitRows("north", "SELECT count(*) FROM crosswalk.inbox", "1");
            statement.execute("COMMIT");
        }

        assertThatAllIsHers("");
    }

    @ParameterizedTest
    @ValueSource(strings = {RENUMBER, PASS, SWAP})
    void soDoThoseOfAShortStop(String numbers) throws Exception {
        stopAttach("north");
        writeMeanwhile(numbers);
    }

    @ParameterizedTest
    @ValueSource(strings = {RENUMBER, PASS, SWAP})
    void andOfALongOne(String numbers) throws Exception {
        stopForLong();
        writeMeanwhile(numbers);
    }

    @Test
    void nothingOfHersGoesToHerNumbersNextOwnerIfSheIsDeleted() throws Exception {
        stopForLong();
        north(ENTER + "UPDATE visit SET by_north = 'regraded' WHERE guest = 'S1' AND term = 1");
        south("DELETE FROM guest WHERE number = 'S1'; UPDATE guest SET number = 'S1'");
        attach("north");

        awaitAtBoth(VISITS, "Bob|1|");
        assertThat(north("SELECT changes FROM crosswalk.orphaned")).contains("new", "regraded");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSittingFollowsTheCourseWhoseCodeItNames(boolean isLong) throws Exception {
        north("INSERT INTO course VALUES (1, 'A', 'Art'), (2, 'B', 'Law')");
        awaitAtPeer("north", "SELECT count(*) FROM course", "2");
        if (isLong) {
            stopForLong();
        }
        stopAttach("north");
        north("INSERT INTO sitting (id, course) VALUES (7, 'A')");
        registry.commit(
                "north", "UPDATE course SET code = 'C' WHERE id = 1; UPDATE course SET code = 'A' WHERE id = 2");
        attach("north");

        String sittings = "SELECT code, title FROM sitting JOIN course ON course = code";
        awaitAtPeer("north", sittings, "C,Art");
        awaitRows("north", sittings, "C|Art");
        awaitHeld(0);
    }

    @Test
    void alsoIfTheSwapIsOlderThanTheLastArrival() throws Exception {
        registry.ok("offline", "south");
        registry.ok("sql", "south", "BEGIN; " + SWAP + "; COMMIT");
        registry.ok("sql", "north", "INSERT INTO sitting (id) VALUES (1)");
        awaitRows("north", "SELECT id FROM sitting", "1");
        stopForLong();
        north(ENTER + "UPDATE visit SET by_north = 'regraded' WHERE guest = 'S1' AND term = 1");
        registry.ok("online", "south");
        registry.ok("wait");
        attach("north");

        assertThatAllIsHers("regraded");
    }

    @ParameterizedTest
    @ValueSource(strings = {PASS, SWAP})
    void unsharedColumnsOfVisitsThatLookAlikeStayWithTheirGuests(String numbers) throws Exception {
        stopForLong();
        north("ALTER TABLE guest DROP remark; ALTER TABLE visit ADD remark text;" + ENTER
                + "UPDATE visit SET remark = guest.name || term FROM guest WHERE number = guest");
        south(numbers);
        attach("north");

        assertThatAllIsHers("");
        awaitRows(
                "north",
                "SELECT g.name, remark FROM guest g JOIN visit ON guest = number ORDER BY 2",
                "Ada|Ada1",
                "Ada|Ada2",
                "Bob|Bob1");
    }

    @ParameterizedTest
    @ValueSource(strings = {RENUMBER, SWAP})
    void aVisitThatIsSavedByADeleteAndAnInsertFollowsToo(String numbers) throws Exception {
        stopAttach("north");
        north(
                ENTER
                        + "DELETE FROM visit WHERE guest = 'S1' AND term = 1; INSERT INTO visit (guest, term, by_north) VALUES ('S1', 1, 'saved')");
        south(numbers);
        attach("north");

        assertThatAllIsHers("saved");
    }

    private void writeMeanwhile(String numbers) throws Exception {
        north(ENTER.replace("new", "first") + "UPDATE visit SET by_north = 'regraded' WHERE guest = 'S1' AND term = 1");
        north("UPDATE visit SET by_north = 'new' WHERE term = 2");
        south(numbers);
        attach("north");

        assertThatAllIsHers("regraded");
    }

    private void assertThatAllIsHers(String first) throws Exception {
        awaitAtBoth(VISITS, "Ada|1|" + first, "Ada|2|new", "Bob|1|");
        awaitAtBoth("SELECT count(*) FROM guest WHERE name = 'Ada' AND number = 'S1'", "0");
        awaitHeld(0);
        assertThat(north("SELECT changes FROM crosswalk.orphaned")).isEmpty();
    }
}
