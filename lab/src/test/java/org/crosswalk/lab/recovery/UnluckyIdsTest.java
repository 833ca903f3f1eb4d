package org.crosswalk.lab.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.crosswalk.core.lineage.DiskState;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

/** A seed replays its lots, so a peer can be made to draw just the id that its lost disk had used. */
class UnluckyIdsTest {
    private static final String SCHEMA = "CREATE TABLE exam (id SERIAL PRIMARY KEY);";
    private static final Network NETWORK = NetworkReader.read(Map.of(
            "peers/north/schema.sql", SCHEMA,
            "peers/north/peer.toml", "api = \"north:7001\"\nlink = \"north:8001\"",
            "peers/laptop/schema.sql", SCHEMA,
            "peers/laptop/peer.toml", "api = \"laptop:7001\"",
            "mappings/m.map", "mapping m: laptop.exam(id: i) -> north.exam(id: i)."));
    private static final Table EXAM =
            requireNonNull(NETWORK.peer("laptop").tables().get("exam"));

    @Test
    void aLostDisksIdIsNotGivenAgain() {
        long drawn = idAfterALostDisk(111_111_111_111_111L);
        assertThat(idAfterALostDisk(222_222_222_222_222L))
                .as("the lots are replayed")
                .isEqualTo(drawn);
        assertThat(idAfterALostDisk(drawn)).isNotEqualTo(drawn);
    }

    @Test
    void aRestoredPeerThatDrawsTheSameLotsAsItsLostDiskMakesOtherIds() {
        assertThat(idAlone(true) - idAlone(false)).as("half of a range").isEqualTo(50_000_000_000L);
    }

    /** The earlier row is deleted, since a key that shows is skipped anyway. */
    private static long idAfterALostDisk(long used) {
        Cluster cluster = start();
        Value id = new Value.Int(used);
        cluster.commit("laptop", null, List.of(new Edit.Insert(EXAM, Map.of(0, id))));
        cluster.commit("laptop", null, List.of(new Edit.Delete(EXAM, List.of(id))));
        cluster.runUntilQuiet();
        cluster.host("laptop").wipe();
        cluster.host("laptop").start();
        cluster.runUntilQuiet();
        return newId(cluster);
    }

    private static long idAlone(boolean isRestored) {
        Cluster cluster = start();
        Host laptop = cluster.host("laptop");
        laptop.setOffline(true);
        cluster.runUntilQuiet();
        MemoryStore backup = laptop.disk().copy();
        if (isRestored) {
            DiskState.markRestored(backup);
        }
        laptop.restore(backup);
        laptop.start();
        return newId(cluster);
    }

    private static long newId(Cluster cluster) {
        Outcome outcome = cluster.commit("laptop", null, List.of(new Edit.Insert(EXAM, Map.of())));
        return ((Value.Int) ((Outcome.Committed) outcome).generated().getFirst().value()).value();
    }

    private static Cluster start() {
        Cluster cluster = new Cluster(NETWORK, 1, Timing.USUAL, new Observer() {});
        cluster.startAll();
        return cluster;
    }
}
