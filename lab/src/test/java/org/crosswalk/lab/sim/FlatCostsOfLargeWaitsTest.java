package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.table;

import java.util.stream.IntStream;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.lab.simulation.LimitedWork;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;

/** South comes back to one large transaction, which waits there until the last of its many messages has come. */
class FlatCostsOfLargeWaitsTest {
    private static final int FEW = 500;
    private static final Timing NARROW = new Timing(2, 10, 40, 500, 8_000, new Limits(4_000, 1, 256));

    private final Network network = Networks.of(
            "CREATE TABLE exam (id INTEGER PRIMARY KEY);",
            "mapping a: north.exam(id: i) -> south.exam(id: i).",
            "north",
            "south");

    @Test
    void aRowCostsTheSameHoweverLargeItsTransaction() {
        assertThat(LimitedWork.iterations(() -> returnTo(4 * FEW)))
                .isLessThan(6 * LimitedWork.iterations(() -> returnTo(FEW)));
    }

    private void returnTo(int exams) {
        Cluster cluster = new Cluster(network, 1, NARROW, new Observer() {});
        cluster.startAll();
        cluster.runUntilQuiet();
        cluster.host("south").pause();
        cluster.commit(
                "north",
                null,
                IntStream.range(0, exams)
                        .mapToObj(id -> insert(table(network, "north", "exam"), id))
                        .toList());
        cluster.runFor(6_000);
        cluster.host("south").resume();
        cluster.runUntilQuiet();
        assertThat(cluster.host("south").tables().rows("exam")).hasSize(exams);
    }
}
