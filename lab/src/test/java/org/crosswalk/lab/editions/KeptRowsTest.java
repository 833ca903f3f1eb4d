package org.crosswalk.lab.editions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.editions.Story.copy;

import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.model.api.Edit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** With {@code --keep-rows}, what has come stays as it is. */
class KeptRowsTest {
    private static final String OUT = copy("north", "south");
    private static final String ON = copy("south", "west");

    @Test
    void alsoWhatCameBeforeItsSourceHadTheEdition() {
        Story story = new Story(OUT)
                .put("north", "exam", "e1", "A")
                .put("north", "exam", "e3", "A")
                .without("north")
                .without("south")
                .applyKeepingRows()
                .grade("north", "e1", "B")
                .put("north", "exam", "e2", "A")
                .delete("north", "exam", "e3")
                .grade("south", "e2", "C");

        story.catchUp("north").catchUp("south").put("north", "exam", "e4", "A");

        assertThat(story.exams("south")).isEqualTo("e1 B, e2 C");
        assertThat(story.loseDisk("north").loseDisk("south").exams("south")).isEqualTo("e1 B, e2 C");
    }

    @Test
    void theyGoWithAMappingThatIsPutBackAndThenDropped() {
        assertThat(pausedAndPutBack().apply().exams("south")).isEmpty();
        assertThat(pausedAndPutBack()
                        .apply(copy("north", "south", "e = 'e2'"))
                        .apply()
                        .exams("south"))
                .isEmpty();
    }

    @Test
    void theyFollowTheirSourceAgainIfThatMappingIsThenReplaced() {
        String wider =
                "mapping wider: north.exam(id: e, grade: g, name: n) -> south.exam(id: e, grade: g, name: n), south.visit(id: e).";

        assertThat(pausedAndPutBack().apply(wider).delete("north", "exam", "e2").exams("south"))
                .isEmpty();
    }

    @Test
    @ExpectedToFail("only the mappings to other peers end when their source takes the edition")
    void soDoesWhatAMappingWithinAPeerGaveBeforeThatHadTheEdition() {
        Story story = new Story(OUT, "mapping within: north.exam(id: e) -> north.visit(id: e).")
                .without("north")
                .applyKeepingRows(OUT)
                .put("north", "exam", "e1", "A");

        assertThat(story.catchUp("north").host("north").read().rows("visit")).hasSize(1);
    }

    @Test
    @ExpectedToFail("a recovery asks nobody beyond for the rows of a retired neighbour")
    void thoseBeyondAnEmptyDiskStayToo() {
        Story story = new Story(OUT, ON).put("north", "exam", "e1", "A");
        story.retire("north").host("south").wipe();

        assertThat(story.applyKeepingRows(ON).exams("west")).isEqualTo("e1 A");
    }

    private static Story pausedAndPutBack() {
        return new Story(OUT)
                .put("north", "exam", "e1", "A")
                .put("north", "exam", "e2", "A")
                .applyKeepingRows()
                .apply(OUT)
                .delete("north", "exam", "e1")
                .grade("north", "e2", "B");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoredPeerKeepsThoseOfItsBackup(boolean hasBegunToRecover) {
        Story story = new Story(OUT, ON)
                .put("north", "exam", "e1", "A")
                .put("north", "exam", "e2", "A")
                .grade("south", "e2", "B");
        story.retire("north").host("south").restore(story.backUp("south"));
        if (hasBegunToRecover) {
            assertThat(story.start("south").status("south").waitingFor()).containsExactly("north");
        }

        story.applyKeepingRows(ON);

        assertThat(List.of("south", "west")).map(story::exams).containsOnly("e1 A, e2 B");
        assertThat(story.loseDisk("south").exams("south")).isEqualTo("e1 A, e2 B");
    }

    @Test
    void anOlderBackupAddsNothingToThoseThatWereKept() {
        String gathered = "mapping visits: north.exam(grade: g) -> south.visit(id: g).";
        Story story =
                new Story(OUT, ON, gathered).put("north", "exam", "e1", "A").put("north", "exam", "e2", "A");
        MemoryStore backup = story.backUp("south");
        story.delete("north", "exam", "e1")
                .grade("north", "e2", "B")
                .retire("north")
                .applyKeepingRows(ON);

        story.host("south").restore(backup);

        assertThat(story.start("south").exams("south")).isEqualTo("e2 B");
        assertThat(story.host("south").read().rows("visit")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"laptop", "north"})
    void halfOfARetiredPeersTransactionIsNotKept(String origin) {
        Story story = new Story(copy(origin, "south"), ON).put(origin, "exam", "e", "A");
        story.commit(
                origin,
                IntStream.range(0, 6_000)
                        .mapToObj(i -> story.upsert(origin, "exam", "e" + i, "HALF"))
                        .toArray(Edit[]::new));
        story.cluster().runUntil(() -> story.heardBy("west").contains("HALF"), 60_000);

        story.retire(origin).settle().applyKeepingRows(ON);

        assertThat(List.of("south", "west")).map(story::exams).containsOnly("e A");
        assertThat(story.loseDisk("south").exams("south")).isEqualTo("e A");
    }
}
