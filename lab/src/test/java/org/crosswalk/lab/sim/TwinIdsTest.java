package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.crosswalk.core.lineage.DiskState;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

/** One backup is restored twice, on different days. A seed replays its lots, so both copies have the bad luck to draw the same. */
class TwinIdsTest {
    private static final long DAY_MS = 86_400_000;
    private static final Network NETWORK = Networks.of(
            "CREATE TABLE exam (id SERIAL PRIMARY KEY);",
            "mapping m: laptop.exam(id: i) -> north.exam(id: i).",
            "north",
            "laptop");

    @Test
    void twoCopiesOfOneFolderMakeDifferentIdsOffline() {
        assertThat(firstIdOfACopy(DAY_MS)).isNotEqualTo(firstIdOfACopy(2 * DAY_MS));
    }

    @Test
    void soDoTwoCopiesOfARunningMachine() {
        assertThat(nextIdOfAMachine(DAY_MS)).isNotEqualTo(nextIdOfAMachine(2 * DAY_MS));
    }

    private static Value nextIdOfAMachine(long resumedAfterMs) {
        Cluster cluster = new Cluster(NETWORK, 1, Timing.USUAL, new Observer() {});
        cluster.host("laptop").start();
        newId(cluster);
        cluster.host("laptop").skewClock(resumedAfterMs);
        return newId(cluster);
    }

    private static Value firstIdOfACopy(long laterMs) {
        Cluster cluster = new Cluster(NETWORK, 1, Timing.USUAL, new Observer() {});
        cluster.startAll();
        Host laptop = cluster.host("laptop");
        laptop.setOffline(true);
        cluster.runUntilQuiet();
        MemoryStore backup = laptop.disk().copy();
        DiskState.markRestored(backup);
        laptop.restore(backup);
        laptop.skewClock(laterMs);
        laptop.start();
        return newId(cluster);
    }

    private static Value newId(Cluster cluster) {
        Outcome outcome =
                cluster.commit("laptop", null, List.of(Networks.insert(Networks.table(NETWORK, "laptop", "exam"))));
        return ((Outcome.Committed) outcome).generated().getFirst().value();
    }
}
