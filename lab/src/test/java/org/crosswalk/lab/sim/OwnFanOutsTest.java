package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.update;
import static org.crosswalk.lab.sim.Networks.value;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.core.storage.Space;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mapping within south repeats a course's syllabus in a handout for each of its exams. North's courses go to south, and its exams get seats there. */
class OwnFanOutsTest {
    private static final int EXAMS = 300;

    private final Network network = Networks.of("""
        CREATE TABLE course (id INTEGER PRIMARY KEY, syllabus TEXT);
        CREATE TABLE exam (id INTEGER PRIMARY KEY, course INTEGER);
        CREATE TABLE handout (exam INTEGER PRIMARY KEY, syllabus TEXT);
        CREATE TABLE room (id INTEGER PRIMARY KEY, code INTEGER UNIQUE);
        CREATE TABLE seat (id INTEGER PRIMARY KEY, room INTEGER REFERENCES room (id));
        """, """
        mapping a: north.course(id: c, syllabus: s) -> south.course(id: c, syllabus: s).
        mapping b: south.exam(id: i, course: c), south.course(id: c, syllabus: s) -> south.handout(exam: i, syllabus: s).
        mapping c: north.exam(id: i, course: c) -> south.room(id: r, code: c), south.seat(id: i, room: r).
        mapping d: north.room(id: r, code: c) -> south.room(id: r, code: c).
        """, "north", "south");
    private final Cluster cluster = new Cluster(
            network, 1, new Timing(2, 10, 40, 500, 80_000, new Limits(100, 16_384, 256)), new Observer() {});

    OwnFanOutsTest() {
        cluster.startAll();
        cluster.runUntilQuiet();
        cluster.commit("north", null, List.of(insert(at("north", "course"), 1, "x")));
        cluster.commit(
                "south",
                null,
                IntStream.range(0, EXAMS)
                        .mapToObj(id -> insert(at("south", "exam"), id, 1))
                        .toList());
        cluster.runUntilQuiet();
    }

    @Test
    void anOwnEditThatWouldMakeTooMuchIsRefusedAndChangesNothing() {
        assertThat(setSyllabus("south", "y".repeat(1_000_000)))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.code()).isEqualTo("too_large"));
        assertThatHandoutsHave("x");

        assertThat(setSyllabus("south", "z")).isInstanceOf(Outcome.Committed.class);
        assertThatHandoutsHave("z");
    }

    @Test
    void aNeighboursEditIsTakenInPieces() {
        String syllabus = "y".repeat(50_000);
        setSyllabus("north", syllabus);

        assertThatHandoutsHave(syllabus);
        assertThat(cluster.host("south").disk().largestWrite()).isLessThan(EXAMS / 2L * syllabus.length());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aNeighboursEditShowsWholeThoughItsReceiverStopsAmidIt(int batches) {
        String syllabus = "y".repeat(50_000);
        Host south = cluster.host("south");
        south.disk().failAfterWritesTo(Space.ROW, batches);
        cluster.commit("north", null, List.of(update(at("north", "course"), 1, 1, syllabus)));
        assertThat(cluster.runUntil(() -> !south.isUp(), 60_000)).isTrue();

        south.disk().setRoom(Long.MAX_VALUE);
        south.start();

        assertThat(cluster.runUntil(() -> syllabusOfAllHandouts().equals(value(syllabus)), 120_000))
                .isTrue();
        cluster.runUntilQuiet();
        assertThatHandoutsHave(syllabus);
    }

    @Test
    void anOwnEditAmidANeighboursShowsNothingOfThat() {
        String syllabus = "y".repeat(50_000);
        Host south = cluster.host("south");
        cluster.commit("north", null, List.of(update(at("north", "course"), 1, 1, syllabus)));
        assertThat(cluster.runUntil(() -> south.disk().largestWrite() > 20 * syllabus.length(), 60_000))
                .isTrue();
        assertThat(syllabusOfAllHandouts()).isEqualTo(value("x"));

        assertThat(cluster.commit(
                        "south", null, List.of(new Edit.Delete(at("south", "exam"), List.of(value(EXAMS - 1))))))
                .isInstanceOf(Outcome.Committed.class);

        assertThat(cluster.runUntil(() -> syllabusOfAllHandouts().equals(value(syllabus)), 120_000))
                .isTrue();
        assertThat(south.tables().rows("handout")).hasSize(EXAMS - 1);
    }

    private Value syllabusOfAllHandouts() {
        List<Value> all = cluster.host("south").tables().rows("handout").values().stream()
                .map(row -> row.get(1))
                .distinct()
                .toList();
        assertThat(all.size()).as("the syllabuses that handouts have").isOne();
        return all.getFirst();
    }

    @Test
    void aNeighboursIdsReplacePlaceholdersInPieces() {
        for (int first = 0; first < 4_000; first += 100) {
            cluster.commit("north", null, inserts("exam", first, 100, id -> id % 20));
        }
        cluster.runUntilQuiet();
        long before = cluster.host("south").disk().largestWrite();
        cluster.commit("north", null, inserts("room", 0, 20, id -> id));
        cluster.runUntilQuiet();

        assertThat(cluster.host("south").engine().status().placeholders()).isZero();
        assertThat(cluster.host("south").disk().largestWrite()).isLessThan(2 * before);
    }

    private List<Edit> inserts(String table, int first, int count, IntUnaryOperator second) {
        return IntStream.range(first, first + count)
                .mapToObj(id -> insert(at("north", table), id, second.applyAsInt(id)))
                .toList();
    }

    private Outcome setSyllabus(String peer, String syllabus) {
        List<Edit> edits = List.of(update(at(peer, "course"), 1, 1, syllabus));
        Outcome outcome = cluster.commit(peer, null, edits);
        cluster.runUntilQuiet();
        return outcome;
    }

    private void assertThatHandoutsHave(String syllabus) {
        assertThat(cluster.host("south").read().rows("handout").values())
                .hasSize(EXAMS)
                .allMatch(row -> row.get(1).equals(value(syllabus)));
    }

    private Table at(String peer, String table) {
        return Networks.table(network, peer, table);
    }
}
