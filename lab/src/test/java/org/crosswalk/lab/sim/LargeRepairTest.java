package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

class LargeRepairTest implements Observer {
    private static final int ROWS = Integer.getInteger("crosswalk.rows", 20_000);
    private static final int ROWS_AT_A_TIME = 500;

    private final Cluster cluster =
            new Cluster(NetworkReader.read(chain("lost", "relay", "far")), 1, Timing.USUAL, this);
    private final Map<String, Long> readsSoFar = new HashMap<>();
    private long mostReadsInATurn;

    @Test
    void thePeersThatServeTakeItInShortTurns() {
        cluster.startAll();
        Table exam = Objects.requireNonNull(
                cluster.host("lost").tables().peer().tables().get("exam"));
        for (int first = 0; first < ROWS; first += ROWS_AT_A_TIME) {
            cluster.commit(
                    "lost",
                    null,
                    IntStream.range(first, first + ROWS_AT_A_TIME)
                            .<Edit>mapToObj(
                                    id -> new Edit.Insert(exam, Map.of(0, new Value.Int(id), 1, new Value.Int(5))))
                            .toList());
        }
        cluster.runUntilQuiet();
        cluster.hosts().forEach(host -> readsSoFar.put(host.name(), host.disk().reads()));
        mostReadsInATurn = 0;
        long lastStep = cluster.host("far").engine().lastStep();

        cluster.host("lost").wipe();
        cluster.host("lost").start();
        cluster.runUntil(() -> cluster.host("lost").engine().status().state().equals("ready"), 600_000);
        cluster.commit("lost", null, List.of(new Edit.Delete(exam, List.of(new Value.Int(ROWS - 1)))));
        cluster.runUntilQuiet();

        assertThat(mostReadsInATurn).isLessThan(ROWS / 2);
        assertThat(cluster.host("far").engine().lastStep()).isEqualTo(lastStep + 1);
        assertThat(cluster.host("far").tables().rows("exam")).hasSize(ROWS - 1);
    }

    @Override
    public void turned(String peer, Engine engine, List<Step> steps) {
        if (!peer.equals("lost")) {
            long reads = cluster.host(peer).disk().reads();
            mostReadsInATurn = Math.max(mostReadsInATurn, reads - readsSoFar.getOrDefault(peer, 0L));
            readsSoFar.put(peer, reads);
        }
    }

    private static Map<String, String> chain(String... peers) {
        Map<String, String> files = new HashMap<>();
        for (int i = 0; i < peers.length; i++) {
            files.put(
                    "peers/" + peers[i] + "/schema.sql", "CREATE TABLE exam (id INTEGER PRIMARY KEY, grade INTEGER);");
            files.put(
                    "peers/" + peers[i] + "/peer.toml",
                    "api = \"%1$s:7001\"\nlink = \"%1$s:8001\"\n".formatted(peers[i]));
            if (i > 0) {
                files.put(
                        "mappings/m%d.map".formatted(i),
                        "mapping m%d: %s.exam(id: i, grade: g) -> %s.exam(id: i, grade: g).\n"
                                .formatted(i, peers[i - 1], peers[i]));
            }
        }
        return files;
    }
}
