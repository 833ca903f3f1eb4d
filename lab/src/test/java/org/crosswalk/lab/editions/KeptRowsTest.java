package org.crosswalk.lab.editions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.editions.Story.copy;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.core.admission.ChangedByUpgrade;
import org.crosswalk.core.store.Batch;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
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
    void soDoesWhatAMappingWithinAPeerGaveBeforeThatHadTheEdition() {
        Story story = new Story(OUT, "mapping within: north.exam(id: e) -> north.visit(id: e).")
                .without("north")
                .applyKeepingRows(OUT)
                .put("north", "exam", "e1", "A");

        assertThat(story.catchUp("north").host("north").read().rows("visit")).hasSize(1);
        assertThat(story.put("north", "exam", "e2", "A")
                        .loseDisk("north")
                        .host("north")
                        .read()
                        .rows("visit"))
                .hasSize(1);
    }

    @Test
    void thoseBeyondAnEmptyDiskStayToo() {
        Story story = new Story(OUT, ON).put("north", "exam", "e1", "A");
        story.retire("north").host("south").wipe();

        assertThat(story.applyKeepingRows(ON).exams("west")).isEqualTo("e1 A");
    }

    @Test
    void thereTheyCanBeEditedAndOutlastFurtherLosses() {
        String gathered = "mapping visits: south.exam(grade: g) -> west.visit(id: g).";
        String further = copy("west", "east");
        Story story = new Story(OUT, ON, gathered, further)
                .put("north", "exam", "e1", "A")
                .put("north", "exam", "e2", "A")
                .put("north", "exam", "e3", "A")
                .put("south", "exam", "own", "D")
                .grade("north", "e1", "B")
                .grade("west", "e2", "C")
                .delete("north", "exam", "e3");
        story.retire("north").host("south").wipe();

        story.applyKeepingRows(ON, gathered, further)
                .loseDisk("south")
                .loseDisk("west")
                .delete("south", "exam", "own");

        assertThat(List.of("west", "east")).map(story::exams).containsOnly("e1 B, e2 C");
        assertThat(story.host("west").read().rows("visit")).hasSize(2);
        assertThat(story.delete("west", "exam", "e1").grade("west", "e2", "E").exams("east"))
                .isEqualTo("e2 E");
    }

    @Test
    void soDoThoseThatABackupLacks() {
        Story story = new Story(OUT, ON).put("north", "exam", "e1", "A");
        MemoryStore backup = story.backUp("south");
        story.put("north", "exam", "e2", "B").retire("north").host("south").restore(backup);

        assertThat(story.applyKeepingRows(ON).exams("west")).isEqualTo("e1 A, e2 B");
    }

    @Test
    void butNotThoseOfAMappingThatIsDroppedMeanwhile() {
        String other = "mapping visits: south.visit(id: e) -> west.visit(id: e).";
        Story story = new Story(OUT, ON, other).put("north", "exam", "e1", "A");
        story.retire("north").without("south").host("south").wipe();

        assertThat(story.applyKeepingRows(ON, other)
                        .apply(other)
                        .catchUp("south")
                        .exams("west"))
                .isEmpty();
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

    @Test
    void theyGoHoweverOftenThatMappingHasPaused() {
        assertThat(pausedAndPutBack()
                        .applyKeepingRows()
                        .apply(OUT)
                        .applyKeepingRows()
                        .apply(OUT)
                        .apply()
                        .exams("south"))
                .isEmpty();
    }

    @Test
    void soDoThoseOfATextThatItHadReplaced() {
        Story story = new Story(copy("north", "south", "e <> 'e9'"))
                .put("north", "exam", "e1", "A")
                .apply(OUT);

        assertThat(story.applyKeepingRows().apply(OUT).apply().exams("south")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theCorrectionOfOneDoesNotPassToTheNextOwnerOfItsKey(boolean leadsHome) {
        String[] mappings = {OUT, leadsHome ? copy("south", "north") : ""};
        Story story = new Story(mappings)
                .put("north", "exam", "e1", "A", "Ada")
                .put("north", "exam", "e2", "A", "Cy")
                .applyKeepingRows()
                .delete("north", "exam", "e1")
                .put("north", "exam", "e1", "B", "Bob")
                .grade("south", "e1", "F")
                .grade("south", "e2", "C");

        story.apply(mappings);

        assertThat(story.exams("south")).isEqualTo("e1 B, e2 C");
        assertThat(story.exams("north")).isEqualTo(leadsHome ? "e1 B, e2 C" : "e1 B, e2 A");
    }

    @Test
    void theCorrectionOfOneThatItsSourceHasDeletedIsListedWhenTheMappingIsBack() {
        Story story = new Story(OUT)
                .put("north", "exam", "e1", "A")
                .applyKeepingRows()
                .delete("north", "exam", "e1")
                .grade("south", "e1", "B");

        assertThat(story.apply(OUT).exams("south")).isEmpty();
        assertThat(story.status("south").orphans().count()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"north", "south"})
    void whatCameLateAlsoStaysIfItsSourceGetsTheEditionWithANewDisk(String target) {
        String link = copy("north", "west");
        Story story = new Story(link, OUT, "mapping visits: north.exam(id: e) -> " + target + ".visit(id: e).")
                .without("north")
                .without("south")
                .applyKeepingRows(link, OUT)
                .put("north", "exam", "e1", "A")
                .catchUp("south");
        story.host("north").wipe();

        assertThat(story.catchUp("north").host(target).read().rows("visit")).hasSize(1);
    }

    @Test
    void theyOutlastTheDropOfAMappingThatHadFedTheirSource() {
        Story story = new Story(OUT, ON).put("north", "exam", "e1", "A").applyKeepingRows(OUT);

        assertThat(story.apply().exams("west")).isEqualTo("e1 A");
    }

    private static Story keptAndCutOff() {
        String gathered = "mapping visits: south.exam(grade: g) -> west.visit(id: g).";
        return new Story(OUT, ON, gathered)
                .put("north", "exam", "e1", "A")
                .put("north", "exam", "e2", "A")
                .put("north", "exam", "e3", "D")
                .put("south", "exam", "own", "A")
                .grade("south", "e2", "B")
                .delete("north", "exam", "e3")
                .grade("west", "e1", "C")
                .applyKeepingRows(OUT)
                .apply();
    }

    @Test
    void andThenAnyLostDisk() {
        Story story = keptAndCutOff();
        for (String peer : List.of("west", "south", "north", "west")) {
            assertThat(story.loseDisk(peer).exams("west")).as(peer).isEqualTo("e1 C, e2 B, own A");
            assertThat(story.host("west").read().rows("visit")).hasSize(2);
        }
        assertThat(story.exams("south")).isEqualTo("own A");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void untilTheirMappingIsPutBack(boolean losesItsDiskFirst) {
        Story story = losesItsDiskFirst ? keptAndCutOff().loseDisk("south") : keptAndCutOff();

        assertThat(story.apply(ON).exams("west")).isEqualTo("own A");
        assertThat(story.applyKeepingRows().loseDisk("south").exams("west")).isEqualTo("own A");
    }

    @Test
    void withBothBackTheyFollowTheirOriginAgain() {
        Story story = keptAndCutOff().apply(OUT).grade("north", "e2", "E");

        assertThat(story.exams("west")).isEqualTo("e1 C, e2 B, own A");
        assertThat(story.apply(OUT, ON).exams("west")).isEqualTo("e1 C, e2 E, own A");
        assertThat(story.delete("north", "exam", "e1").exams("west")).isEqualTo("e2 E, own A");
    }

    @Test
    void theyOutlastTheRetirementOfTheirOrigin() {
        Story story = new Story(OUT, ON).put("north", "exam", "e1", "A").applyKeepingRows(OUT);

        assertThat(story.retire("north").apply().exams("south")).isEmpty();
        assertThat(story.exams("west")).isEqualTo("e1 A");
    }

    @Test
    void andADropThatTheirOriginFollowsInARecovery() {
        Story story = new Story(OUT, ON).put("north", "exam", "e1", "A").applyKeepingRows(OUT);
        story.host("north").wipe();

        assertThat(story.apply().exams("south")).isEmpty();
        assertThat(story.exams("west")).isEqualTo("e1 A");
    }

    @Test
    void andANewRankAtTheirSource() {
        String rival = copy("east", "south");
        Story story = new Story(OUT, rival, copy("south", "west", "g <> 'F'"))
                .put("east", "exam", "e1", "F")
                .put("north", "exam", "e1", "A")
                .put("east", "exam", "e2", "B")
                .put("north", "exam", "e2", "F")
                .applyKeepingRows(OUT, rival);

        story.trust("south", "rank = { east = 5 }").apply(OUT, rival);

        assertThat(story.exams("south")).isEqualTo("e1 F, e2 B");
        assertThat(story.exams("west")).isEqualTo("e1 A");
        assertThat(story.loseDisk("south").loseDisk("west").exams("west")).isEqualTo("e1 A");
    }

    @Test
    void soDoThoseOfAMappingWithinAPeer() {
        String within = "mapping within: south.exam(id: e) -> south.visit(id: e).";
        Story story = new Story(OUT, ON, within)
                .put("north", "exam", "e1", "A")
                .applyKeepingRows(OUT, ON)
                .apply(ON);

        assertThat(story.host("south").read().rows("visit")).hasSize(1);
        assertThat(story.loseDisk("south").host("south").read().rows("visit")).hasSize(1);
        assertThat(story.apply(ON, within).host("south").read().rows("visit")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theyGoIfTheirPeerComesToDistrustTheirOrigin(boolean isCutOffFirst) {
        String[] mappings = {isCutOffFirst ? "" : OUT};
        Story story = new Story(OUT, ON)
                .put("north", "exam", "e1", "A")
                .put("south", "exam", "own", "B")
                .applyKeepingRows(OUT)
                .apply(mappings);

        assertThat(story.trust("west", "distrust = [\"north\"]").apply(mappings).exams("west"))
                .isEqualTo("own B");
        assertThat(story.loseDisk("south").exams("west")).isEqualTo("own B");
    }

    @Test
    void theyOutlastADropOfWhichTheirSourceHearsAsItRecovers() {
        Story story = droppedDuringARecovery();

        assertThat(story.exams("west")).isEqualTo("e1 A");
        assertThat(story.loseDisk("south").loseDisk("west").exams("west")).isEqualTo("e1 A");
    }

    private static Story droppedDuringARecovery() {
        Story story = new Story(OUT, ON).put("north", "exam", "e1", "A").applyKeepingRows(OUT);
        story.host("south").wipe();
        return story.apply();
    }

    @Test
    void andThenGoWhenTheirMappingIsPutBack() {
        assertThat(droppedDuringARecovery().apply(ON).exams("west")).isEmpty();
    }

    @Test
    @ExpectedToFail(
            "a recovering source has nothing to freeze, and its target cannot tell the two mappings' events apart")
    void alsoBesideAMappingInForceToTheSameTable() {
        String other = "mapping visits: south.visit(id: e) -> west.exam(id: e).";
        Story story = new Story(OUT, ON, other).put("north", "exam", "e1", "A").applyKeepingRows(OUT, other);
        story.host("south").wipe();

        assertThat(story.apply(other).exams("west")).isEqualTo("e1 A");
    }

    @Test
    void whatTheRecoveryThenTakesIsListedWithItsValues() {
        String other = "mapping visits: south.visit(id: e) -> west.exam(id: e).";
        Story story = new Story(OUT, ON, other).put("north", "exam", "e1", "A").applyKeepingRows(OUT, other);
        story.host("south").wipe();

        assertThat(listedAtWest(story.apply(other))).containsExactly("RECOVERY e1 A -> ");
    }

    @Test
    void soIsWhatANewRankTakesAndBrings() {
        String rival = copy("east", "south");
        Story story = new Story(OUT, rival, copy("south", "west", "g <> 'F'"))
                .put("east", "exam", "e1", "F")
                .put("north", "exam", "e1", "A")
                .put("east", "exam", "e2", "B")
                .put("north", "exam", "e2", "F")
                .applyKeepingRows(OUT, rival);
        story.host("south").wipe();

        story.trust("south", "rank = { east = 5 }").apply(OUT, rival);

        assertThat(story.exams("west")).isEqualTo("e2 B");
        assertThat(listedAtWest(story)).containsExactlyInAnyOrder("RECOVERY e1 A -> ", "RECOVERY  -> e2 B");
    }

    @Test
    void ifTheyAreTooManyTheListRefersToTheHistoryWhichHasThem() {
        int exams = 1_001;
        String other = "mapping visits: south.visit(id: e) -> west.exam(id: e).";
        Story story = new Story(OUT, ON, other);
        story.commit(
                "north",
                IntStream.range(0, exams)
                        .mapToObj(i -> story.upsert("north", "exam", "e" + i, "A"))
                        .toArray(Edit[]::new));
        story.settle().applyKeepingRows(OUT, other).host("south").wipe();

        story.apply(other);

        assertThat(new ChangedByUpgrade(new Batch(story.host("west").disk())).take(2))
                .containsExactly(ChangedByUpgrade.Difference.TOO_MANY);
        assertThat(KeptHistoryTest.history(story, "west", "exam").stream()
                        .filter(line -> line.endsWith(" A to none"))
                        .count())
                .isEqualTo(exams);
    }

    @Test
    void aRecoveryThatAltersNothingListsNothing() {
        assertThat(listedAtWest(droppedDuringARecovery().loseDisk("south"))).isEmpty();
    }

    private static List<String> listedAtWest(Story story) {
        return new ChangedByUpgrade(new Batch(story.host("west").disk()))
                .take(Integer.MAX_VALUE).stream()
                        .map(row -> row.cause() + " " + text(row.before()) + " -> " + text(row.after()))
                        .toList();
    }

    private static String text(List<Value> row) {
        return row.stream()
                .filter(Value::isReal)
                .map(Values::text)
                .collect(Collectors.joining(" "))
                .replace("'", "");
    }
}
