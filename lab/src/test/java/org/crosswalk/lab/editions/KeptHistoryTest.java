package org.crosswalk.lab.editions;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.editions.Story.copy;

import com.google.common.collect.Streams;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.core.storage.Format;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Store;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.HistoryQuery;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.junit.jupiter.api.Test;

/** History lists each change that a peer has shown, whatever rewrites the past, and also after a lost disk. */
class KeptHistoryTest {
    private static final String VISITS = "mapping v: laptop.visit(id: e) -> north.visit(id: e).";

    static List<String> history(Story story, String peer, String table) {
        Table asked = story.host(peer).network().peer(peer).tables().get(table);
        return Streams.stream(story.host(peer)
                        .engine()
                        .history(new HistoryQuery(
                                asked, null, null, Instant.EPOCH, Instant.ofEpochMilli(Long.MAX_VALUE), null))
                        .orElseThrow())
                .flatMap(List::stream)
                .map(entry -> entry.transaction().replaceFirst(":.*", ": ")
                        + text(entry.before().row()) + " to "
                        + text(entry.after().row()))
                .toList();
    }

    private static String text(List<Value> row) {
        return row == null
                ? "none"
                : row.stream()
                        .filter(Value::isReal)
                        .map(Values::text)
                        .collect(Collectors.joining(" "))
                        .replace("'", "");
    }

    private static void assertLasting(Story story, String peer, String table, String... changes) {
        assertThat(history(story, peer, table)).containsExactly(changes);
        assertThat(history(story.loseDisk(peer), peer, table)).containsExactly(changes);
    }

    private static String visits(String from, String to) {
        return "mapping stay: %s.visit(id: e) -> %s.visit(id: e).".formatted(from, to);
    }

    @Test
    void aDroppedMappingEndsItsRowsAndTheOwnOnesThatAreThenHeld() {
        Story story = new Story(copy("north", "south"), visits("north", "south"))
                .put("north", "exam", "e1", "B")
                .grade("south", "e1", "A")
                .put("south", "note", "e1")
                .apply(visits("north", "south"));
        assertLasting(story, "south", "exam", "north: none to e1 B", "south: e1 B to e1 A", "north: e1 A to none");
        assertLasting(story, "south", "note", "south: none to e1", "north: e1 to none");

        story.apply(copy("north", "south"), visits("north", "south"));
        assertLasting(story, "south", "note", "south: none to e1", "north: e1 to none", "north: none to e1");
    }

    @Test
    void distrustEndsAValue() {
        String[] mappings = {copy("north", "south"), copy("east", "south")};
        Story story = new Story(mappings)
                .put("north", "exam", "e1", "B")
                .put("east", "exam", "e1", "A")
                .trust("south", "distrust = [\"east\"]")
                .apply(mappings);
        assertLasting(story, "south", "exam", "north: none to e1 B", "east: e1 B to e1 A", "apply: e1 A to e1 B");
    }

    @Test
    void aLateDeleteIsListedAfterTheCorrectionThatItTakesAlong() {
        Story story = new Story(copy("laptop", "north"), copy("north", "south"))
                .put("laptop", "exam", "e1", "B")
                .offline("laptop")
                .delete("laptop", "exam", "e1")
                .grade("north", "e1", "A")
                .online("laptop");
        for (String peer : List.of("north", "south")) {
            assertLasting(story, peer, "exam", "laptop: none to e1 B", "north: e1 B to e1 A", "laptop: e1 A to none");
        }
    }

    @Test
    void aLateEditThatTakesNothingAwayStandsWhereItWasMade() {
        Story story = new Story(copy("laptop", "north"), copy("north", "south"))
                .put("laptop", "exam", "e1", "C")
                .offline("laptop")
                .grade("laptop", "e1", "B")
                .grade("north", "e1", "A")
                .online("laptop");
        assertLasting(story, "south", "exam", "laptop: none to e1 C", "laptop: e1 C to e1 B", "north: e1 B to e1 A");
    }

    @Test
    void aLateRegradeBetweenTwoNewKeysIsListedUnderItsAuthor() {
        Story story = new Story(copy("laptop", "north"), copy("north", "laptop"))
                .put("north", "exam", "e1", "B")
                .offline("laptop");
        Table exam = requireNonNull(story.network().peer("north").tables().get("exam"));
        BiConsumer<String, String> move = (from, to) -> story.commit(
                        "north", new Edit.Update(exam, List.of(new Value.Text(from)), Map.of(0, new Value.Text(to))))
                .settle();

        move.accept("e1", "e2");
        story.grade("laptop", "e1", "A");
        move.accept("e2", "e3");

        assertThat(history(story.online("laptop"), "north", "exam")).endsWith("laptop: e3 B to e3 A");
    }

    @Test
    void aBackupFromBeforeALateEndOfAVisitGetsItsHistoryBack() {
        Story story = new Story(VISITS, copy("north", "south", "north.visit(id: e)"))
                .put("laptop", "visit", "e1")
                .offline("laptop")
                .delete("laptop", "visit", "e1");
        var backup = story.host("south").disk().copy();
        story.put("north", "exam", "e1", "B").online("laptop").host("south").restore(backup);
        story.host("south").start();
        assertLasting(story.settle(), "south", "exam", "north: none to e1 B", "laptop: e1 B to none");
    }

    /** The exam has shown in one story and not in the other, and nothing that outlasts south's disk differs. */
    @Test
    void nobodyCanTellWhatALostDiskHadShownLast() {
        Story probe = withAnExamOnItsWay();
        long startMs = probe.cluster().nowMs();
        probe.cluster().runUntil(() -> !history(probe, "south", "exam").isEmpty(), 60_000);
        Story shown = withAnExamOnItsWay();
        Story unseen = withAnExamOnItsWay();
        for (Story story : List.of(shown, unseen)) {
            story.cluster().runFor(probe.cluster().nowMs() - startMs - 1);
            story.cluster().setCut("south", "north", true);
        }
        assertThat(history(unseen, "south", "exam")).isEmpty();
        unseen.host("south").wipe();
        List.of(shown, unseen).forEach(story -> story.cluster().runFor(1));
        assertThat(history(shown, "south", "exam")).hasSize(1);
        shown.host("south").wipe();

        for (String peer : List.of("north", "laptop")) {
            assertThat(records(shown, peer)).as(peer).isEqualTo(records(unseen, peer));
        }
    }

    @Test
    void whatIsTakenBackWhileTheDiskIsLostIsListedOnlyAtItsSource() {
        Story story = afterAnUnheardEndOfAVisit().put("north", "exam", "e1", "B");
        story.host("south").wipe();
        story.online("laptop").loseDisk("south");

        assertThat(history(story, "south", "exam")).isEmpty();
        assertThat(history(story, "north", "exam")).containsExactly("north: none to e1 B");
    }

    private static Story withAnExamOnItsWay() {
        Story story = afterAnUnheardEndOfAVisit();
        return story.commit("north", story.upsert("north", "exam", "e1", "B"));
    }

    private static Story afterAnUnheardEndOfAVisit() {
        return new Story(VISITS, copy("north", "south", "north.visit(id: e)"))
                .put("laptop", "visit", "e1")
                .offline("laptop")
                .delete("laptop", "visit", "e1");
    }

    private static List<String> records(Story story, String peer) {
        List<String> records = new ArrayList<>();
        story.host(peer)
                .disk()
                .forEach((key, value) -> records.add(
                        HexFormat.of().formatHex(key) + " " + HexFormat.of().formatHex(value)));
        return records;
    }

    @Test
    void whatAMappingBroughtUnderFormatTenIsFoundByTime() {
        Story story = new Story(visits("north", "south"))
                .put("north", "exam", "e1", "B")
                .apply(copy("north", "south"), visits("north", "south"));
        List<String> listed = history(story, "south", "exam");
        story.host("south").kill();
        List<Store.Write> withoutIndex = new ArrayList<>();
        story.host("south").disk().forEach((key, _) -> {
            if (key[0] == Space.EDITION_ROW.code) {
                withoutIndex.add(new Store.Write(key, null));
            }
        });
        story.host("south").disk().write(withoutIndex);
        Batch batch = new Batch(story.host("south").disk());
        batch.setCounter(Format.MEANING_OF_STORE, 10);
        batch.commit();

        assertThat(history(story.start("south"), "south", "exam")).isEqualTo(listed);
    }

    @Test
    void aLargeStepLosesNothingEither() {
        int exams = 5_000;
        Story story = new Story(copy("north", "south"), visits("north", "south"));
        story.commit(
                "north",
                IntStream.range(0, exams)
                        .mapToObj(i -> story.upsert("north", "exam", "e" + i, "B"))
                        .toArray(Edit[]::new));
        List<String> inserts = history(story.settle(), "south", "exam");
        List<String> all = history(story.apply(visits("north", "south")), "south", "exam");
        assertThat(all).hasSize(2 * exams).doesNotHaveDuplicates();
        assertThat(all.subList(0, exams)).isEqualTo(inserts);
        assertThat(history(story.loseDisk("south"), "south", "exam")).isEqualTo(all);
    }
}
