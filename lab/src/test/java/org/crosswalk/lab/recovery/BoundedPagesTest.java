package org.crosswalk.lab.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.core.storage.Space;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

/** What a peer has in its heap at once does not grow with its data. North's theses go to south, and to a laptop that is mostly away. */
class BoundedPagesTest implements Observer {
    private static final int LONG = 256 << 10;
    private static final Limits SMALL = new Limits(100, 16_384, 25);

    private final Network network = network();
    private final Cluster cluster = new Cluster(network, 1, new Timing(2, 10, 40, 500, 80_000, SMALL), this);
    private final Map<String, Integer> mostChanges = new HashMap<>();
    private int lastId;

    @Override
    public void turned(String peer, Engine engine, List<Step> steps) {
        steps.forEach(step -> mostChanges.merge(peer, step.changes().size(), Math::max));
    }

    @Test
    void aReaderThatIsBehindGetsLongTextsAFewAtATime() {
        start();
        enter(40, 1, LONG);
        Engine north = cluster.host("north").engine();

        assertThat(north.steps(north.lastStep() - 20, 256).orElseThrow()).hasSizeBetween(1, 5);
    }

    @Test
    void aLostDiskIsSuppliedWithLongTextsAFewAtATime() {
        start();
        enter(80, 1, LONG);
        long before = queuedBytes("north");
        cluster.host("south").wipe();
        cluster.host("south").start();
        long[] most = {0};
        cluster.runUntil(
                () -> {
                    most[0] = Math.max(most[0], queuedBytes("north") - before);
                    return cluster.host("south").engine().status().state().equals("ready");
                },
                600_000);

        assertThat(cluster.host("south").read().rows("thesis")).hasSize(80);
        assertThat(most[0]).as("queued at north").isLessThan(40L * LONG);
    }

    @Test
    void aReturningLaptopTakesItsBacklogInPieces() {
        start();
        enter(100, 10, 1);
        cluster.host("laptop").setOffline(false);
        cluster.runUntilQuiet();

        assertThat(mostChanges.get("laptop")).isLessThan(500);
    }

    private long queuedBytes(String peer) {
        long[] bytes = {0};
        cluster.host(peer)
                .disk()
                .forEach(
                        (key, value) -> bytes[0] += key[0] == Space.OUTBOX.key().toBytes()[0] ? value.length : 0);
        return bytes[0];
    }

    private void start() {
        cluster.startAll();
        cluster.runUntilQuiet();
        cluster.host("laptop").setOffline(true);
    }

    private void enter(int transactions, int rows, int chars) {
        for (int i = 0; i < transactions; i++) {
            cluster.commit(
                    "north",
                    null,
                    IntStream.range(0, rows)
                            .<Edit>mapToObj(_ -> new Edit.Insert(
                                    requireNonNull(
                                            network.peer("north").tables().get("thesis")),
                                    Map.of(0, new Value.Int(++lastId), 1, new Value.Text("x".repeat(chars)))))
                            .toList());
        }
        cluster.runUntilQuiet();
    }

    private static Network network() {
        Map<String, String> files = new HashMap<>();
        for (String peer : List.of("north", "south", "laptop")) {
            files.put("peers/" + peer + "/schema.sql", "CREATE TABLE thesis (id INTEGER PRIMARY KEY, body TEXT);");
            files.put(
                    "peers/" + peer + "/peer.toml",
                    "api = \"%s:1\"\n".formatted(peer)
                            + (peer.equals("laptop") ? "" : "link = \"%s:2\"".formatted(peer)));
        }
        files.put("mappings/all.map", """
                mapping to_south: north.thesis(id: i, body: b) -> south.thesis(id: i, body: b).
                mapping to_laptop: north.thesis(id: i) -> laptop.thesis(id: i).
                """);
        return NetworkReader.read(files);
    }
}
