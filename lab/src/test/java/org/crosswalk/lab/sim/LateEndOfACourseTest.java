package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.delete;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.table;
import static org.crosswalk.lab.sim.Networks.update;
import static org.crosswalk.lab.sim.Networks.value;

import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 4: a correction stays at home also when the guard that has let its exam through is read by very many. */
class LateEndOfACourseTest {
    /** In the order of stored keys, an exam with this id comes after the others. */
    private static final int EXAMS = 2_047;

    private final Network network = Networks.of("""
            CREATE TABLE course (id INTEGER PRIMARY KEY, status TEXT);
            CREATE TABLE exam (id INTEGER PRIMARY KEY, course INTEGER, grade INTEGER);
            """, """
            mapping courses: laptop.course(id: c, status: s) -> north.course(id: c, status: s).
            mapping out: north.exam(id: i, course: c, grade: g), north.course(id: c, status: 'shared')
              -> south.exam(id: i, course: c, grade: g).
            mapping back: south.exam(id: i, course: c, grade: g) -> north.exam(id: i, course: c, grade: g).
            """, "laptop", "north", "south");

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRegradeOfTheLastExamStays(boolean isDeleted) {
        Table course = table(network, "laptop", "course");
        Table exam = table(network, "north", "exam");
        Cluster cluster = new Cluster(network, 1, Timing.USUAL, new Observer() {});
        cluster.startAll();
        cluster.commit("laptop", null, List.of(insert(course, 1, "shared")));
        cluster.commit(
                "north",
                null,
                IntStream.range(0, EXAMS).mapToObj(id -> insert(exam, id, 1, 5)).toList());
        cluster.runUntilQuiet();
        cluster.host("laptop").setOffline(true);
        cluster.commit("laptop", null, List.of(isDeleted ? delete(course, 1) : update(course, 1, 1, "closed")));
        cluster.runUntilQuiet();
        cluster.commit("north", null, List.of(insert(exam, EXAMS, 1, 5)));
        cluster.runUntilQuiet();
        cluster.commit("south", null, List.of(update(table(network, "south", "exam"), EXAMS, 2, 9)));
        cluster.runUntilQuiet();
        cluster.host("laptop").setOffline(false);
        cluster.runUntilQuiet();

        assertThat(cluster.host("south").tables().rows("exam")).isEmpty();
        assertThat(cluster.host("north").tables().rows("exam").get(List.of(value(EXAMS))))
                .containsExactly(value(EXAMS), value(1), value(9));
    }
}
