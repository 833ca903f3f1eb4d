package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.delete;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.table;
import static org.crosswalk.lab.sim.Networks.value;

import java.util.List;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** South's exam gets its faculty from north, which never sends the exam itself back. South holds north's delete of the student. */
class ChangedEchoTest {
    private static final String SCHEMA = """
        CREATE TABLE student (id INTEGER PRIMARY KEY, faculty TEXT);
        CREATE TABLE exam (id INTEGER PRIMARY KEY, student INTEGER, faculty TEXT);
        CREATE TABLE card (student INTEGER PRIMARY KEY REFERENCES student);
        """;
    private static final String MAPPINGS = """
        mapping students: north.student(id: s) -> south.student(id: s).
        mapping on: west.exam(id: e, student: s) -> south.exam(id: e, student: s).
        mapping up: south.exam(id: e, student: s) -> north.exam(id: e, student: s).
        mapping down: north.exam(id: e, student: s), north.student(id: s, faculty: f) -> south.exam(id: e, student: s, faculty: f).
        """;

    private final Network network = Networks.of(SCHEMA, MAPPINGS, "north", "south", "west");
    private final Cluster cluster = new Cluster(network, 1, Timing.USUAL, new Observer() {});

    @ParameterizedTest
    @ValueSource(strings = {"south", "west"})
    void theFacultyOutlastsAChangeOfItsMapping(String origin) {
        cluster.startAll();
        commit("north", insert(table(network, "north", "student"), 1, "Law"));
        commit(origin, insert(table(network, origin, "exam"), 7, 1));
        commit("south", insert(table(network, "south", "card"), 1));
        commit("north", delete(table(network, "north", "student"), 1));
        assertThat(cluster.host("south").tables().rows("exam").values())
                .containsExactly(List.of(value(7), value(1), value("Law")));

        for (Host host : cluster.hosts()) {
            host.redefine(Networks.of(SCHEMA, MAPPINGS.replace("down:", "back:"), "north", "south", "west"));
            host.start();
        }
        cluster.runUntilQuiet();
        assertThat(cluster.host("south").tables().rows("exam").values())
                .containsExactly(List.of(value(7), value(1), value("Law")));
    }

    private void commit(String peer, Edit edit) {
        cluster.commit(peer, null, List.of(edit));
        cluster.runUntilQuiet();
    }
}
