package org.crosswalk.lab.editions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.editions.Story.copy;

import org.crosswalk.model.api.Hold;
import org.crosswalk.model.value.Tau;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a new mapping brings, and what it must not send. */
class AddedByAnEditionTest {
    private static final String NORTH_SOUTH = copy("north", "south");
    private static final String SOUTH_NORTH = copy("south", "north");
    private static final String NORTH_WEST = copy("north", "west");
    private static final String SOUTH_WEST = copy("south", "west");
    private static final String VISITING = copy("north", "south", "north.visit(id: e)");
    private static final long HOUR_MS = 3_600_000;

    @Test
    void noPastGradeAndNoDeletedRowIsSent() {
        Story story = new Story(NORTH_SOUTH)
                .put("north", "exam", "e1", "PAST")
                .grade("north", "e1", "NOW")
                .put("north", "exam", "PAST2", "x")
                .delete("north", "exam", "PAST2")
                .apply(NORTH_SOUTH, NORTH_WEST)
                .loseDisk("west");
        assertThat(story.exams("west")).isEqualTo("e1 NOW");
        assertThat(story.heardBy("west")).doesNotContain("PAST");
    }

    @Test
    void aCampusThatHasNotHeardOfALaptopNamesItsTransactions() {
        Story story = new Story(NORTH_SOUTH, SOUTH_WEST)
                .addLaptop("ada")
                .without("south")
                .without("west")
                .apply(NORTH_SOUTH, SOUTH_WEST, copy("ada", "north"))
                .put("ada", "exam", "e1", "BAD");
        story.host("west").kill();
        story.host("west").start();
        assertThat(story.host("west").engine().held(null, 10))
                .map(Hold::transaction)
                .singleElement()
                .asString()
                .startsWith("ada:");
    }

    @Test
    void aRelaysNewFeederIsNotTakenForAnImpostor() {
        Story story = new Story(SOUTH_NORTH, SOUTH_WEST)
                .without("west")
                .apply(SOUTH_NORTH, SOUTH_WEST, NORTH_SOUTH)
                .put("north", "exam", "e1", "A")
                .catchUp("west");

        assertThat(story.exams("west")).isEqualTo("e1 A");
    }

    @Test
    void anEditionPutsNoClockAhead() {
        Story story = new Story(NORTH_SOUTH).put("north", "exam", "e1", "A").apply(NORTH_SOUTH, NORTH_WEST);
        assertThat(story.host("north").engine().clock())
                .isLessThan(Tau.clockAt(Editions.EPOCH_MS + story.cluster().nowMs()));
    }

    @Test
    void aWiderFilterSendsNoPastEither() {
        Story story = new Story(copy("north", "west", "n = 'ada'"))
                .put("north", "exam", "e1", "PAST", "bo")
                .grade("north", "e1", "NOW")
                .apply(NORTH_WEST);
        assertThat(story.exams("west")).isEqualTo("e1 NOW");
        assertThat(story.heardBy("west")).doesNotContain("PAST");
    }

    @Test
    void noPastIsSentIfTheSourcesClockIsAheadAndHasBeenAskedFor() {
        assertThat(heardFromAClockAhead(HOUR_MS)).doesNotContain("PAST");
    }

    @Test
    void norIfItCouldNotBeAskedFor() {
        assertThat(heardFromAClockAhead(0)).doesNotContain("PAST");
    }

    @Test
    void norIfItLosesItsDiskBeforeItHasTheEdition() {
        Story story = new Story(NORTH_SOUTH);
        story.host("north").skewClock(HOUR_MS);
        story.put("north", "exam", "e1", "PAST").grade("north", "e1", "NOW");
        story.host("north").wipe();
        story.apply(NORTH_SOUTH, NORTH_WEST).loseDisk("north").loseDisk("west");
        assertThat(story.exams("west")).isEqualTo("e1 NOW");
        assertThat(story.heardBy("west")).doesNotContain("PAST");
    }

    @Test
    void norIfANeighbourLosesItsDiskToo() {
        String northEast = copy("north", "east");
        Story story = new Story(NORTH_SOUTH, northEast);
        story.host("north").skewClock(HOUR_MS);
        story.put("north", "exam", "e1", "PAST").grade("north", "e1", "NOW");
        story.host("north").wipe();
        story.host("east").wipe();

        story.apply(NORTH_SOUTH, northEast, NORTH_WEST);

        assertThat(story.heardBy("west").indexOf("PAST")).isNegative();
    }

    @Test
    void norIfItsRecoveryIsInterrupted() {
        Story story = new Story(NORTH_SOUTH);
        story.host("north").skewClock(HOUR_MS);
        story.put("north", "exam", "e1", "PAST").grade("north", "e1", "NOW").offline("south");
        story.host("north").wipe();
        story.apply(NORTH_SOUTH, NORTH_WEST).host("north").kill();
        story.start("north").online("south");

        assertThat(story.heardBy("west").indexOf("PAST")).isNegative();
    }

    @Test
    void norIfTheTargetLosesItsDiskToo() {
        String westSouth = copy("west", "south");
        Story story = new Story(NORTH_SOUTH, westSouth);
        story.host("north").skewClock(HOUR_MS);
        story.put("north", "exam", "e1", "PAST").grade("north", "e1", "NOW");
        story.host("north").wipe();
        story.host("west").wipe();

        story.apply(NORTH_SOUTH, westSouth, NORTH_WEST);

        assertThat(story.heardBy("west").indexOf("PAST")).isNegative();
    }

    private static String heardFromAClockAhead(long stampAheadMs) {
        Story story = new Story(NORTH_SOUTH).stampAhead(stampAheadMs);
        story.host("north").skewClock(HOUR_MS);
        story.put("north", "exam", "e1", "PAST")
                .grade("north", "e1", "NOW")
                .apply(NORTH_SOUTH, NORTH_WEST)
                .loseDisk("north")
                .loseDisk("west");
        assertThat(story.exams("west")).isEqualTo("e1 NOW");
        return story.heardBy("west");
    }

    @Test
    void noCorrectionOfAVisitorWhoHasLeftIsSent() {
        Story story = afterAVisit().apply(VISITING, SOUTH_NORTH, SOUTH_WEST, copy("west", "south"));
        assertThat(story.heardBy("west")).doesNotContain("HOSTS");
    }

    @Test
    void thatCorrectionStaysAtHomeWhenTheWayBackIsRenamed() {
        Story story = afterAVisit().apply(VISITING, SOUTH_NORTH.replace("mapping ", "mapping new_"));
        assertThat(story.exams("north")).isEqualTo("e1 HOSTS");
    }

    private static Story afterAVisit() {
        return new Story(VISITING, SOUTH_NORTH)
                .put("north", "exam", "e1", "A")
                .put("north", "visit", "e1")
                .grade("south", "e1", "HOSTS")
                .delete("north", "visit", "e1");
    }

    @Test
    void noReplacedGradeOfARankedPeerIsSent() {
        Story story = new Story(NORTH_SOUTH, SOUTH_NORTH)
                .trust("east", "rank = { north = 5 }")
                .apply(NORTH_SOUTH, SOUTH_NORTH)
                .put("north", "exam", "e1", "PAST")
                .grade("south", "e1", "NOW")
                .apply(NORTH_SOUTH, SOUTH_NORTH, SOUTH_WEST);
        assertThat(story.exams("west")).isEqualTo("e1 NOW");
        assertThat(story.heardBy("west")).doesNotContain("PAST");
    }

    @ParameterizedTest
    @ValueSource(strings = {"n", "lower(n)"})
    void noKeyIsSentThatIsNotSelectedWhileTheRowsHomeIsAway(String key) {
        String byName = "mapping by_name: south.exam(grade: g, name: n) -> west.exam(id: " + key + ", grade: g).";
        Story story = new Story(NORTH_SOUTH, SOUTH_NORTH)
                .put("north", "exam", "SECRET", "A", "ada")
                .offline("north")
                .apply(NORTH_SOUTH, SOUTH_NORTH, byName, copy("west", "north"))
                .grade("west", "ada", "B")
                .online("north");
        assertThat(story.heardBy("west")).doesNotContain("SECRET");
        assertThat(story.exams("north")).isEqualTo("SECRET B");
    }

    @ParameterizedTest
    @ValueSource(strings = {"delete", "end of a visit"})
    void aCorrectedParentWhoseEndItsSourceHoldsGoesWhenThatHoldLifts(String end) {
        Story story = new Story(VISITING, SOUTH_NORTH)
                .put("north", "exam", "e1", "A")
                .put("north", "visit", "e1")
                .put("south", "note", "e1")
                .grade("south", "e1", "B")
                .delete("north", end.equals("delete") ? "exam" : "visit", "e1");
        String notes = "mapping notes: south.note(id: e) -> west.note(id: e).";

        assertThat(story.apply(VISITING, SOUTH_NORTH, SOUTH_WEST, notes).exams("west"))
                .isEqualTo("e1 B");
        assertThat(story.delete("south", "note", "e1").exams("west")).isEmpty();
    }

    @Test
    void oneBadRowHoldsOnlyItsOwnTransaction() {
        Story story = new Story(NORTH_SOUTH)
                .put("north", "exam", "e1", "A")
                .put("north", "exam", "e2", "BAD")
                .put("north", "exam", "e3", "B")
                .apply(NORTH_SOUTH, NORTH_WEST)
                .grade("north", "e3", "C");
        assertThat(story.exams("west")).isEqualTo("e1 A, e3 C");
        assertThat(story.status("west").held()).isEqualTo(1);
    }

    @Test
    void aTransactionThatAnAbsentPeerHasLeftUnsealedKeepsNoOtherRowBack() {
        String[] mappings = {NORTH_SOUTH, copy("east", "south"), copy("south", "east"), ""};
        Story story = new Story(mappings).put("north", "exam", "e1", "A");
        story.commit("east", story.upsert("east", "exam", "e2", "HALF"));
        story.cluster().runUntil(() -> story.heardBy("south").contains("HALF"), 1_000);
        story.cluster().setCut("south", "east", true);
        story.settle();
        assertThat(story.status("south").held()).isEqualTo(1);

        mappings[3] = SOUTH_WEST;
        story.apply(mappings).grade("north", "e1", "B");
        assertThat(story.exams("west")).isEqualTo("e1 B");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEarlierCorrectionGoesHomeWhenARingIsClosed(boolean wasRelayOnACycle) {
        String back = wasRelayOnACycle ? copy("west", "south") : "";
        Story story = new Story(NORTH_SOUTH, SOUTH_WEST, back)
                .put("north", "exam", "e1", "A")
                .grade("west", "e1", "B")
                .apply(NORTH_SOUTH, SOUTH_WEST, back, copy("west", "north"));
        assertThat(story.exams("north")).isEqualTo("e1 B");
    }

    @Test
    void aJoinFindsOldRowsByANewIndexAlsoAfterThatWasOutOfUse() {
        String pairs =
                "mapping pairs: north.exam(id: a, grade: g, name: n), north.exam(id: b, grade: h, name: n), a < b"
                        + " -> west.exam(id: h, grade: g).";
        Story story = new Story(NORTH_SOUTH)
                .put("north", "exam", "e1", "A", "x")
                .put("north", "exam", "e2", "ada", "x")
                .apply(NORTH_SOUTH, pairs);
        assertThat(story.exams("west")).isEqualTo("ada A");

        story.apply(NORTH_SOUTH)
                .put("north", "exam", "e3", "B", "y")
                .put("north", "exam", "e4", "bo", "y")
                .apply(NORTH_SOUTH, pairs);
        assertThat(story.exams("west")).isEqualTo("ada A, bo B");
    }

    @Test
    void aRowKeepsItsCorrectionWhenItsMappingGetsAnotherAnchor() {
        String join = "mapping m: north.exam(id: e), north.visit(id: e) -> west.exam(id: e).";
        Story story = new Story(join)
                .put("north", "exam", "e1")
                .put("north", "visit", "e1")
                .grade("west", "e1", "B")
                .apply("mapping m: north.visit(id: e) -> west.exam(id: e).")
                .loseDisk("west");
        assertThat(story.exams("west")).isEqualTo("e1 B");
    }

    @Test
    void aNewCycleThatChangesNoRowLetsReadersGoOn() {
        Story story = new Story(copy("north", "south"))
                .put("north", "exam", "e1", "A")
                .grade("south", "e1", "B");
        long series = story.host("south").engine().stepSeries();

        story.apply(copy("north", "south"), copy("south", "north"));

        assertThat(story.host("south").engine().stepSeries()).isEqualTo(series);
        assertThat(story.exams("north")).isEqualTo("e1 B");
    }
}
