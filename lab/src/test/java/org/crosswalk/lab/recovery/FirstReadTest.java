package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

/** A peer that has lost its disk is ready only when it shows all that it showed before. */
class FirstReadTest {
    private static final int SEEDS = 10;

    private int lastId;

    @Test
    void aLeafWaitsForTheSealsThatItsBusyNeighbourWithholds() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Cluster cluster = start(seed, "east", "hub", "hub", "leaf");
            insert(cluster, "east");
            cluster.runUntilQuiet();
            for (int ms = 0; ms < 5_000; ms += 10) {
                cluster.after(ms, () -> cluster.submit("hub", null, List.of(exam(cluster, "hub")), _ -> {}));
            }
            cluster.runFor(500);
            requireRowsBack(cluster, "leaf");
        }
    }

    @Test
    void aPeerWaitsForTheRepairOfANeighbourThatRecoversWithIt() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Cluster cluster = start(seed, "east", "hub", "hub", "leaf");
            insert(cluster, "east");
            cluster.runUntilQuiet();
            cluster.host("east").lag(1_000);
            cluster.host("hub").wipe();
            cluster.host("hub").start();
            requireRowsBack(cluster, "leaf");
        }
    }

    @Test
    void whatShowedInSpiteOfAnAbsentPeerOutlivesEveryNeighboursDisk() {
        Cluster cluster = start(0, "east", "away", "east", "a", "east", "b", "away", "a", "a", "north", "b", "north");
        cluster.setCut("east", "away", true);
        insert(cluster, "east");
        cluster.runFor(Cluster.QUIET_MS);
        assertThat(cluster.host("north").tables().rows("exam")).hasSize(1);
        for (String keeper : List.of("a", "b")) {
            requireRowsBack(cluster, keeper);
            cluster.runFor(Cluster.QUIET_MS);
        }
        requireRowsBack(cluster, "north");
    }

    @Test
    void aRestartDoesNotForgetThatARecoveredTransactionShows() {
        Cluster cluster = start(0, "east", "hub", "hub", "north", "north", "leaf");
        insert(cluster, "east");
        cluster.runUntilQuiet();
        requireRowsBack(cluster, "north");
        cluster.runUntilQuiet();
        cluster.host("hub").kill();
        cluster.host("north").kill();
        cluster.host("north").start();
        cluster.runFor(Cluster.QUIET_MS);
        assertThat(cluster.host("north").read().rows("exam")).hasSize(1);
        assertThat(cluster.host("north").engine().held(null, 1)).isEmpty();
    }

    /** The disk is lost before a neighbour has the note that the exam shows, so at first north holds it. */
    @Test
    void aPeerWaitsForAnOutageThatIsHealing() {
        Cluster cluster = start(0, "east", "away", "east", "north", "away", "north", "north", "east");
        cluster.setCut("east", "away", true);
        cluster.submit("east", null, List.of(exam(cluster, "east")), _ -> {});
        Host north = cluster.host("north");
        cluster.runUntil(() -> !north.read().rows("exam").isEmpty(), 60_000);
        cluster.after(3_000, () -> cluster.setCut("east", "away", false));
        assertThat(north.read().rows("exam")).hasSize(1);
        requireRowsBack(cluster, "north");
    }

    private static void requireRowsBack(Cluster cluster, String peer) {
        Host host = cluster.host(peer);
        Set<List<Value>> before = Set.copyOf(host.read().rows("exam").keySet());
        host.wipe();
        host.start();
        assertThat(cluster.runUntil(() -> host.engine().status().state().equals("ready"), 60_000))
                .isTrue();
        assertThat(host.read().rows("exam").keySet()).containsAll(before);
    }

    private void insert(Cluster cluster, String peer) {
        cluster.commit(peer, null, List.of(exam(cluster, peer)));
    }

    private Edit exam(Cluster cluster, String peer) {
        Table exam = Objects.requireNonNull(
                cluster.host(peer).tables().peer().tables().get("exam"));
        return new Edit.Insert(exam, Map.of(0, new Value.Int(++lastId)));
    }

    /** Each pair of names is the source and the target of a mapping. */
    private static Cluster start(long seed, String... pairs) {
        Map<String, String> files = new HashMap<>();
        for (int i = 0; i < pairs.length; i += 2) {
            files.put(
                    "mappings/m%d.map".formatted(i),
                    "mapping m%d: %s.exam(id: i) -> %s.exam(id: i).\n".formatted(i, pairs[i], pairs[i + 1]));
        }
        for (String peer : pairs) {
            files.put("peers/" + peer + "/schema.sql", "CREATE TABLE exam (id INTEGER PRIMARY KEY);");
            files.put("peers/" + peer + "/peer.toml", "api = \"%s:7001\"\nlink = \"%s:8001\"\n".formatted(peer, peer));
        }
        Cluster cluster = new Cluster(NetworkReader.read(files), seed, Timing.USUAL, new Observer() {});
        cluster.startAll();
        return cluster;
    }
}
