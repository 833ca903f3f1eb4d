package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.network.Network;
import org.crosswalk.protocol.Edit;
import org.crosswalk.value.Value;
import org.junit.jupiter.api.Test;

/** Home vanishes, and its heir seals for it. No will names what is queued for the leaf. */
class WillTest implements Observer {
    private static final int GRADES = 12;
    private static final Limits ONE_BY_ONE = new Limits(2_000, 1, 256);

    @Test
    void anOriginThatReturnsPassesItsHeirsSealOnOnlyWhenTheLeafHasEverything() {
        Network network = network();
        Cluster cluster = new Cluster(network, 1, new Timing(2, 10, 10, 10, 8_000, ONE_BY_ONE), this);
        cluster.startAll();
        cluster.runUntilQuiet();
        cluster.host("leaf").lag(200);
        List<Edit> sheet = IntStream.range(0, GRADES)
                .<Edit>mapToObj(
                        id -> new Edit.Insert(network.peer("home").tables().get("grade"), Map.of(0, new Value.Int(id))))
                .toList();
        cluster.commit("home", null, sheet);
        cluster.runFor(600);
        cluster.host("home").kill();
        cluster.runFor(3_000);
        assertThat(cluster.host("heir").tables().rows("grade")).hasSize(GRADES);
        assertThat(cluster.host("leaf").tables().rows("grade")).isEmpty();

        cluster.host("home").start();
        cluster.runUntilQuiet();
        assertThat(cluster.host("leaf").engine().steps(0, GRADES).orElseThrow())
                .map(step -> step.changes().size())
                .containsExactly(GRADES);
    }

    private static Network network() {
        Map<String, String> files = new TreeMap<>();
        for (String peer : List.of("home", "leaf", "heir", "beyond")) {
            files.put("peers/" + peer + "/schema.sql", "CREATE TABLE grade (id INTEGER PRIMARY KEY);");
            files.put("peers/" + peer + "/peer.toml", "api = \"%s:7001\"\nlink = \"%s:8001\"\n".formatted(peer, peer));
        }
        files.put("mappings/all.map", """
            mapping a: home.grade(id: i) -> leaf.grade(id: i).
            mapping b: home.grade(id: i) -> heir.grade(id: i).
            mapping c: heir.grade(id: i) -> beyond.grade(id: i).
            """);
        return NetworkReader.read(files);
    }
}
