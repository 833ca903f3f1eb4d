package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.table;
import static org.crosswalk.lab.sim.Networks.update;
import static org.crosswalk.lab.sim.Networks.value;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A relay repeats a course's title in each of its exams. One more exam is entered while a new title is on its way to the others. */
class EditsAmidFanOutsTest implements Observer {
    private static final int EXAMS = 200;
    private static final Timing SMALL_SLICES = new Timing(2, 10, 40, 500, 8_000, new Limits(40, 8_192, 4));

    private final List<String> mixedReads = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(strings = {"north", "east", "relay"})
    void theNextPeerShowsOneTitleAtATime(String examiner) {
        requireOneTitleAtATime(examiner, "south");
    }

    @Test
    @ExpectedToFail("what a peer's own mappings make of its own edit shows at once, with the values that are still hidden")
    void soDoesTheRelayThatEntersTheExam() {
        requireOneTitleAtATime("relay", "relay");
    }

    private void requireOneTitleAtATime(String examiner, String reader) {
        Network network = Networks.of("""
                CREATE TABLE course (code INTEGER PRIMARY KEY, title TEXT);
                CREATE TABLE exam (id INTEGER PRIMARY KEY, course INTEGER);
                CREATE TABLE result (id INTEGER PRIMARY KEY, title TEXT);
                """, """
                mapping a: north.course(code: c, title: t) -> relay.course(code: c, title: t).
                mapping b: north.exam(id: i, course: c) -> relay.exam(id: i, course: c).
                mapping c: east.exam(id: i, course: c) -> relay.exam(id: i, course: c).
                mapping d: relay.exam(id: i, course: c), relay.course(code: c, title: t) -> %s.result(id: i, title: t).
                mapping e: relay.result(id: i, title: t) -> south.result(id: i, title: t).
                """.formatted(reader), "north", "east", "relay", "south");
        Cluster cluster = new Cluster(network, 1, SMALL_SLICES, this);
        cluster.startAll();
        cluster.commit("north", null, List.of(insert(table(network, "north", "course"), 1, "old")));
        cluster.commit("north", null, IntStream.range(0, EXAMS).mapToObj(id -> insert(table(network, "north", "exam"), id, 1)).toList());
        cluster.runUntilQuiet();

        cluster.commit("north", null, List.of(update(table(network, "north", "course"), 1, 1, "new")));
        cluster.runFor(100);
        cluster.commit(examiner, null, List.of(insert(table(network, examiner, "exam"), EXAMS, 1)));
        cluster.runUntilQuiet();

        Tables last = cluster.host(reader).read();
        assertThat(last.rows("result")).hasSize(EXAMS + 1);
        assertThat(titlesIn(last)).containsExactly(value("new"));
        assertThat(mixedReads).isEmpty();
    }

    @Override
    public void stepped(String peer, Step step, Tables tables) {
        if (titlesIn(tables).size() > 1) {
            mixedReads.add(peer + " in step " + step.number());
        }
    }

    private static List<Value> titlesIn(Tables tables) {
        return tables.rows("result").values().stream().map(List::getLast).distinct().toList();
    }
}
