package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.update;
import static org.crosswalk.lab.sim.Networks.value;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    @ExpectedToFail("what a mapping within a peer makes of a neighbour's message is one write, whatever its size")
    void aNeighboursEditIsTakenInPieces() {
        String syllabus = "y".repeat(50_000);
        setSyllabus("north", syllabus);

        assertThatHandoutsHave(syllabus);
        assertThat(cluster.host("south").disk().largestWrite()).isLessThan(EXAMS / 2L * syllabus.length());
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
