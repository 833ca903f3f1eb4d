package org.crosswalk.lab.sim;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.lab.simulation.LimitedWork;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;

/** What the start of a peer costs that sends many tables. */
class ManyMappingsTest {
    /** The cube would be 64 times as much. */
    @Test
    void fourTimesTheTablesCostAtMostTheSquare() {
        assertThat(costOfPlanning(160)).isLessThan(16 * costOfPlanning(40));
    }

    private static long costOfPlanning(int tables) {
        Network network = Networks.of(
                forEach(tables, "CREATE TABLE t%d (id INTEGER PRIMARY KEY);"),
                forEach(tables, "mapping m%d: north.t%<d(id: i) -> south.t%<d(id: i)."),
                "north",
                "south");
        return LimitedWork.iterations(() -> new Plan(network, "north", new byte[32], new byte[32]));
    }

    private static String forEach(int tables, String line) {
        return IntStream.range(0, tables).mapToObj(line::formatted).collect(joining("\n"));
    }
}
