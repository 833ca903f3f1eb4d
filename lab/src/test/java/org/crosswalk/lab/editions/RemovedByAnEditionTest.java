package org.crosswalk.lab.editions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.editions.Story.copy;

import java.util.List;
import org.crosswalk.model.api.Dependents;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Step;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that are kept, and rows that are dropped and must not leave any more. */
class RemovedByAnEditionTest {
    private static final String NORTH_SOUTH = copy("north", "south");

    private static final String NORTH_WEST = copy("north", "west");
    private static final String SOUTH_WEST = copy("south", "west");
    private static final String FROM_LAPTOP = copy("laptop", "north");
    private static final String ONLY_ADA = copy("north", "west", "n = 'ada'");

    @Test
    void keptRowsStayAsTheyWereAreEditedAndPassedOnAndOutlastBothDisks() {
        Story story = new Story(NORTH_SOUTH, SOUTH_WEST)
                .put("north", "exam", "e1", "A")
                .put("north", "exam", "e2", "A")
                .applyKeepingRows(SOUTH_WEST)
                .grade("north", "e1", "B")
                .delete("north", "exam", "e2")
                .grade("south", "e2", "C")
                .loseDisk("south")
                .loseDisk("north");
        assertThat(story.exams("west")).isEqualTo("e1 A, e2 C");

        story.apply(NORTH_SOUTH, SOUTH_WEST);
        assertThat(story.exams("west")).isEqualTo("e1 B");
    }

    @Test
    void aRetiredLaptopsKeptRowsOutlastItsCampussDisk() {
        Story story = new Story(FROM_LAPTOP, NORTH_WEST)
                .put("laptop", "exam", "e1", "A")
                .retire("laptop")
                .applyKeepingRows(NORTH_WEST)
                .loseDisk("north");
        assertThat(story.exams("west")).isEqualTo("e1 A");
    }

    @ParameterizedTest
    @ValueSource(strings = {"laptop", "south"})
    void aPeerThatIsPutBackBringsItsRowsAndHasThemKeptAgain(String peer) {
        String[] mappings = {copy(peer, "north"), copy("north", peer), NORTH_WEST};
        Story story = new Story(mappings)
                .put(peer, "exam", "e1", "A")
                .retire(peer)
                .put("north", "exam", "e2", "B")
                .loseDisk("north")
                .apply(NORTH_WEST);
        assertThat(story.exams("west")).isEqualTo("e2 B");

        story.putBack().apply(mappings);
        long series = story.host(peer).engine().stepSeries();
        story.offline(peer).online(peer);
        assertThat(story.host(peer).engine().stepSeries())
                .as("it has not started over again")
                .isEqualTo(series);

        story.put(peer, "exam", "e3", "C").loseDisk(peer);
        assertThat(List.of(peer, "north", "west")).map(story::exams).containsOnly("e1 A, e2 B, e3 C");
    }

    @Test
    void itIsSentNothingThatCameAndWentWhileItWasRetired() {
        Story story = new Story(NORTH_SOUTH, NORTH_WEST)
                .retire("south")
                .apply(NORTH_WEST)
                .put("north", "exam", "e1", "private")
                .delete("north", "exam", "e1")
                .putBack()
                .apply(NORTH_SOUTH, NORTH_WEST);
        assertThat(story.heardBy("south").indexOf("private")).isNegative();
    }

    @Test
    void itKeepsItsCorrectionsAndTheGradeUnderAHeldRegrade() {
        Story story = new Story(NORTH_SOUTH, NORTH_WEST)
                .put("north", "exam", "e1", "A")
                .put("north", "exam", "e2", "A")
                .put("north", "exam", "e3", "A")
                .put("north", "exam", "e4", "A")
                .grade("north", "e1", "BAD")
                .grade("west", "e2", "B")
                .retire("west")
                .apply(NORTH_SOUTH)
                .grade("north", "e3", "private")
                .grade("north", "e3", "C")
                .delete("north", "exam", "e4")
                .put("north", "exam", "e5", "D")
                .putBack()
                .apply(NORTH_SOUTH, NORTH_WEST);

        assertThat(story.exams("west")).isEqualTo("e1 A, e2 B, e3 C, e5 D");
        assertThat(story.heardBy("west")).doesNotContain("private");
    }

    @Test
    void aRowThatANarrowerFilterStillSelectsKeepsItsCorrection() {
        Story story = new Story(NORTH_WEST)
                .put("north", "exam", "e1", "A", "ada")
                .put("north", "exam", "e2", "A", "bo")
                .grade("west", "e1", "B")
                .apply(ONLY_ADA);
        assertThat(story.exams("west")).isEqualTo("e1 B");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noLateRowLeavesThatIsNoLongerSelected(boolean isOnlyNarrowed) {
        Story story = new Story(FROM_LAPTOP, NORTH_WEST)
                .offline("laptop")
                .put("laptop", "exam", "e1", "A", "ada")
                .put("laptop", "exam", "e2", "LATE", "bo")
                .apply(FROM_LAPTOP, isOnlyNarrowed ? ONLY_ADA : "")
                .online("laptop");
        assertThat(story.exams("west")).isEqualTo(isOnlyNarrowed ? "e1 A" : "");
        assertThat(story.heardBy("west")).doesNotContain("LATE");
    }

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "restart", "north's disk", "west's disk"})
    void norAQueuedOne(String meanwhile) {
        Story story = new Story(NORTH_WEST, NORTH_SOUTH)
                .put("north", "exam", "e0", "A", "bo")
                .offline("west")
                .put("north", "exam", "e1", "A", "ada")
                .put("north", "exam", "QUEUED", "QUEUED", "bo")
                .grade("north", "e0", "QUEUED")
                .apply(ONLY_ADA, NORTH_SOUTH);
        switch (meanwhile) {
            case "restart" -> {
                story.host("north").kill();
                story.host("north").start();
            }
            case "north's disk" -> story.loseDisk("north");
            case "west's disk" -> story.loseDisk("west");
            default -> {}
        }
        assertThat(story.online("west").exams("west")).isEqualTo("e1 A");
        assertThat(story.heardBy("west")).doesNotContain("QUEUED");
    }

    @Test
    void norByAMappingThatTheDroppedOneHadReplaced() {
        Story story = new Story(FROM_LAPTOP, ONLY_ADA)
                .offline("laptop")
                .put("laptop", "exam", "e1", "LATE", "ada")
                .apply(FROM_LAPTOP, NORTH_WEST)
                .apply(FROM_LAPTOP)
                .online("laptop");
        assertThat(story.heardBy("west")).doesNotContain("LATE");
    }

    @Test
    void aQueuedTransactionLosesADroppedColumnAndStaysWhole() {
        String visits = "mapping visits: north.visit(id: e) -> west.visit(id: e).";
        Story story = new Story(NORTH_WEST, visits).offline("west");
        story.commit("north", story.upsert("north", "exam", "e1", "A", "QUEUED"), story.upsert("north", "visit", "e1"))
                .apply(NORTH_WEST.replace(", name: n", ""), visits)
                .online("west");
        assertThat(story.heardBy("west")).doesNotContain("QUEUED");
        List<Step> steps = story.host("west").engine().steps(0, 10).orElseThrow();
        assertThat(steps)
                .singleElement()
                .satisfies(step -> assertThat(step.size()).isEqualTo(2));
    }

    @Test
    void anOwnRowWhoseParentIsDroppedIsListedAsHeld() {
        Story story = new Story(NORTH_WEST)
                .put("north", "exam", "e1", "A")
                .put("west", "note", "e1")
                .apply();
        assertThat(story.exams("west")).isEmpty();
        assertThat(story.host("west").engine().held(null, 10))
                .extracting(Hold::reason)
                .containsExactly("foreign_key");
    }

    @Test
    void whatWouldGoIsCountedFurtherOnTooButNoRowThatHasAnotherSupport() {
        Story story = new Story(FROM_LAPTOP, copy("north", "laptop"), NORTH_SOUTH, SOUTH_WEST)
                .put("laptop", "exam", "e1", "A")
                .put("laptop", "exam", "e2", "A")
                .put("north", "exam", "e3", "A")
                .grade("laptop", "e3", "B")
                .put("south", "exam", "e4", "A")
                .put("north", "exam", "e4");
        assertThat(story.dependentExams("west", "laptop_north", "north_laptop"))
                .extracting(Dependents::rows, Dependents::values)
                .containsExactly(2, 1);
        assertThat(story.dependentExams("south", "north_south"))
                .extracting(Dependents::rows, Dependents::values)
                .containsExactly(3, 0);
        assertThat(story.dependentExams("north", "north_laptop"))
                .extracting(Dependents::rows, Dependents::values)
                .containsExactly(0, 0);
    }

    @Test
    void aKeptPeersTransactionsStayInStrictOrder() {
        Story story = new Story(FROM_LAPTOP, NORTH_WEST)
                .trust("west", "strict_order = ['laptop']")
                .apply(FROM_LAPTOP, NORTH_WEST)
                .put("laptop", "exam", "e1", "BAD")
                .put("laptop", "exam", "e2", "A")
                .retire("laptop")
                .trust("west", "")
                .applyKeepingRows(NORTH_WEST);
        assertThat(story.exams("west")).isEmpty();
    }

    @Test
    void distrustNeedsNoHelpFromTheDistrustedPeer() {
        Story story = new Story(NORTH_SOUTH, SOUTH_WEST)
                .put("north", "exam", "e1", "A")
                .offline("north")
                .trust("west", "distrust = [\"north\"]")
                .apply(NORTH_SOUTH, SOUTH_WEST);
        assertThat(story.exams("west")).isEmpty();
    }

    /** Their bodies have no common table. Joined row with row, they would keep a large source busy for days. */
    @Test
    void aMappingFromAnotherTableTakesOverOnlyThePastOfRowsThatBothGive() {
        Story story = new Story(copy("north", "south"))
                .put("north", "exam", "e1", "A")
                .put("north", "visit", "e1")
                .put("north", "visit", "SECRET")
                .delete("north", "visit", "SECRET")
                .grade("south", "e1", "B");

        story.apply("mapping visits: north.visit(id: e) -> south.exam(id: e).");

        assertThat(story.exams("south")).isEqualTo("e1 B");
        assertThat(story.heardBy("south")).doesNotContain("SECRET");
    }

    @Test
    void rowsAreCountedAlthoughAnotherMappingStaysBetweenTheirTables() {
        Story story = new Story(
                        copy("north", "south", "n = 'ada'"),
                        copy("north", "south", "n = 'bo'").replace("north_south", "others"))
                .put("north", "exam", "e1", "A", "ada");

        assertThat(story.dependentExams("south", "north_south").rows()).isEqualTo(1);
    }

    @Test
    void aHeldRegradeLeavesTheOldGradeWhenItsMappingIsBack() {
        String out = copy("north", "west");
        Story story = new Story(out)
                .put("north", "exam", "e1", "A")
                .grade("north", "e1", "B")
                .grade("north", "e1", "BAD");

        assertThat(story.apply().apply(out).exams("west")).isEqualTo("e1 B");
        assertThat(story.loseDisk("west").exams("west")).isEqualTo("e1 B");
        assertThat(story.grade("north", "e1", "C").exams("west")).isEqualTo("e1 C");
    }
}
