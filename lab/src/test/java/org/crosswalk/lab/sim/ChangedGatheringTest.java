package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.delete;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.table;
import static org.crosswalk.lab.sim.Networks.value;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** North gathers a course from west's exams, and sends it on for any one of those. South holds their delete. */
class ChangedGatheringTest {
    private static final String SCHEMA = """
        CREATE TABLE exam (id INTEGER PRIMARY KEY, course INTEGER, title TEXT);
        CREATE TABLE course (id INTEGER PRIMARY KEY, title TEXT);
        CREATE TABLE room (course INTEGER PRIMARY KEY REFERENCES course);
        """;

    private final Cluster cluster = new Cluster(network(0), 1, Timing.USUAL, new Observer() {});

    @ParameterizedTest
    @ValueSource(ints = {2, 20, 300})
    void theCourseOutlastsChangesOfBothMappingsAndLostDisks(int exams) {
        Table exam = table(network(0), "west", "exam");
        cluster.startAll();
        commit("west", exams, id -> insert(exam, id, 1, "Law"));
        commit("south", 1, _ -> insert(table(network(0), "south", "room"), 1));
        commit("west", exams, id -> delete(exam, id));
        for (int version = 1; version <= 5; version++) {
            for (Host host : cluster.hosts()) {
                host.redefine(network(version));
                host.start();
            }
            cluster.runUntilQuiet();
            assertThatTheCourseIsKept();
            Host struck = cluster.host(List.of("north", "west", "south").get(version % 3));
            struck.wipe();
            struck.start();
            cluster.runUntilQuiet();
            assertThatTheCourseIsKept();
        }
    }

    private void assertThatTheCourseIsKept() {
        assertThat(cluster.host("south").tables().rows("course").values())
                .containsExactly(List.of(value(1), value("Law")));
    }

    private void commit(String peer, int count, IntFunction<Edit> edit) {
        cluster.commit(peer, null, IntStream.range(0, count).mapToObj(edit).toList());
        cluster.runUntilQuiet();
    }

    private static Network network(int version) {
        return Networks.of(SCHEMA, """
            mapping up%1$d: west.exam(course: c, title: t) -> north.course(id: c, title: t).
            mapping on%1$d: north.course(id: c, title: t) -> south.course(id: c, title: t).
            """.formatted(version), "north", "south", "west");
    }
}
