package org.crosswalk.lab.sim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.delete;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.update;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.network.Network;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Edit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One transaction of several messages enters grades, and closes the filter that would let them through at a relay. */
class RelayedHalfTest implements Observer {
    private static final int STUDENTS = 500;

    private final Network network = Networks.of("""
        CREATE TABLE exam (student INTEGER PRIMARY KEY, grade TEXT);
        CREATE TABLE visit (student INTEGER PRIMARY KEY, campus TEXT);
        """, """
        mapping a: office.exam(student: s, grade: g) -> north.exam(student: s, grade: g).
        mapping b: office.visit(student: s, campus: c) -> north.visit(student: s, campus: c).
        mapping c: north.exam(student: s, grade: g), north.visit(student: s, campus: 'south') -> south.exam(student: s, grade: g).
        """, "office", "north", "south");
    private final Table exam = Networks.table(network, "office", "exam");
    private final Table visit = Networks.table(network, "office", "visit");
    private final Cluster cluster = new Cluster(network, 1, Timing.USUAL, this);
    private final StringBuilder toSouth = new StringBuilder();

    @BeforeEach
    void enrol() {
        cluster.startAll();
        commit(List.of(id -> insert(visit, id, "south")));
    }

    @Test
    void newExamsDoNotMeetDeletedVisits() {
        commit(List.of(id -> insert(exam, id, "private"), id -> delete(visit, id)));
        assertThat(cluster.host("north").tables().rows("exam")).hasSize(STUDENTS);
        assertThat(toSouth.indexOf("private")).isNegative();
    }

    @Test
    void correctedExamsDoNotMeetMovedVisits() {
        commit(List.of(id -> insert(exam, id, "public")));
        assertThat(toSouth.indexOf("public")).isPositive();
        commit(List.of(id -> update(exam, id, 1, "private"), id -> update(visit, id, 1, "west")));
        assertThat(cluster.host("south").tables().rows("exam")).isEmpty();
        assertThat(toSouth.indexOf("private")).isNegative();
    }

    @Override
    public void sent(String from, String to, byte[] frame) {
        if (to.equals("south")) {
            toSouth.append(new String(frame, ISO_8859_1));
        }
    }

    private void commit(List<IntFunction<Edit>> forEachStudent) {
        Stream<Edit> edits = forEachStudent.stream()
                .flatMap(edit -> IntStream.range(0, STUDENTS).mapToObj(edit));
        cluster.commit("office", null, edits.toList());
        cluster.runUntilQuiet();
    }
}
