package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.table;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosswalk.lab.simulation.LimitedWork;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;

/** North deletes its roster and loads it again. South makes its courses from that, and holds each delete for an exam of its own. */
class NightlyReloadTest {
    private static final int NIGHTS = 4;

    private final Network network = Networks.of("""
        CREATE TABLE roster (student INTEGER PRIMARY KEY, course INTEGER);
        CREATE TABLE course (code INTEGER PRIMARY KEY);
        CREATE TABLE seat (student INTEGER PRIMARY KEY, course INTEGER REFERENCES course);
        CREATE TABLE exam (id INTEGER PRIMARY KEY, course INTEGER REFERENCES course);
        """, """
        mapping seats: north.roster(student: s, course: k) -> south.course(code: k), south.seat(student: s, course: k).
        """, "north", "south");

    @Test
    void fourTimesTheRowsCostLittleMoreThanFourTimesAsMuch() {
        assertThat(costOfNights(200)).isLessThan(6 * costOfNights(50));
    }

    private long costOfNights(int students) {
        List<Edit> load = each(students, id -> Networks.insert(table(network, "north", "roster"), id, id % 10));
        List<Edit> drop = each(students, id -> Networks.delete(table(network, "north", "roster"), id));
        AtomicLong cost = new AtomicLong();
        LimitedWork.iterations(() -> {
            Cluster cluster = new Cluster(network, 1, Timing.USUAL, new Observer() {});
            cluster.startAll();
            cluster.commit("north", null, load);
            cluster.runUntilQuiet();
            cluster.commit("south", null, List.of(Networks.insert(table(network, "south", "exam"), 1, 1)));
            long before = LimitedWork.used();
            for (int night = 0; night < NIGHTS; night++) {
                cluster.commit("north", null, drop);
                cluster.runUntilQuiet();
                assertThat(cluster.host("south").engine().status().held()).isEqualTo(1);
                cluster.commit("north", null, load);
                cluster.runUntilQuiet();
                assertThat(cluster.host("south").engine().status().held()).isZero();
            }
            cost.set(LimitedWork.used() - before);
            assertThat(cluster.host("south").tables().rows("seat")).hasSize(students);
        });
        return cost.get();
    }

    private static List<Edit> each(int students, IntFunction<Edit> edit) {
        return IntStream.range(0, students).mapToObj(edit).toList();
    }
}
