package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mapping from ann to bob is removed and put back, so rows that bob has taken back come again. They go on to cat, dan and eve. */
class ReturningRowsTest {
    private static final List<String> PEERS = List.of("ann", "bob", "cat", "dan", "eve");
    private static final String FIRST = mapping("first", "ann", "bob", "grade: g");
    private static final String ONWARD = mapping("second", "bob", "cat", "grade: g")
            + mapping("third", "cat", "dan", "grade: g")
            + mapping("fourth", "dan", "eve", "grade: g");
    private static final List<Value> KEY = List.of(new Value.Int(1));
    private static final List<Value> ROW = List.of(new Value.Int(1), new Value.Int(5), Value.NULL);

    @ParameterizedTest
    @ValueSource(strings = {"bob", "bob cat", "cat bob"})
    void theyComeBackAfterLostDisksWhileAnOutageKeepsTheirEndUnstable(String struck) {
        Cluster cluster = begin(FIRST + ONWARD);
        cluster.host("eve").setOffline(true);
        redefine(cluster, ONWARD);
        assertThat(cluster.host("dan").tables().rows("exam")).isEmpty();
        Splitter.on(' ').split(struck).forEach(peer -> wipe(cluster, peer));
        redefine(cluster, FIRST + ONWARD);
        cluster.host("eve").setOffline(false);
        cluster.runUntilQuiet();
        assertThat(cluster.hosts()).allMatch(host -> host.tables().rows("exam").equals(Map.of(KEY, ROW)));
    }

    /** Dan gives bob his own end back, with the echo that it has ended. */
    @Test
    void theyComeBackThoughTheirEndHasComeHomeRoundACycle() {
        String ring = ONWARD + mapping("back", "dan", "bob", "grade: g");
        Cluster cluster = begin(FIRST + ring);
        cluster.host("eve").setOffline(true);
        redefine(cluster, ring);
        wipe(cluster, "bob");
        cluster.host("eve").setOffline(false);
        redefine(cluster, FIRST + ring);
        assertThat(cluster.hosts()).allMatch(host -> host.tables().rows("exam").equals(Map.of(KEY, ROW)));
    }

    /** A renamed mapping gives the same rows, so nobody further on may see them go. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theyTakeThePlaceOfTheirTwinsInARecoveryWithoutAStep(boolean hasRelayForgotten) {
        Cluster cluster = begin(FIRST + ONWARD);
        redefine(cluster, FIRST.replace("first", "renamed") + ONWARD);
        if (hasRelayForgotten) {
            wipe(cluster, "cat");
        }
        long step = cluster.host("dan").engine().lastStep();
        cluster.host("bob").wipe();
        redefine(cluster, FIRST + ONWARD);
        assertThat(cluster.host("dan").tables().rows("exam")).isEqualTo(Map.of(KEY, ROW));
        assertThat(cluster.host("dan").engine().steps(step, 10).orElseThrow())
                .flatMap(Step::changes)
                .isEmpty();
    }

    @Test
    void theyDoNotReviveWhatCameByARouteThatHasGoneMeanwhile() {
        String direct = mapping("direct", "bob", "eve", "grade: g");
        String detour = mapping("second", "bob", "cat", "grade: g");
        String rest = mapping("third", "cat", "dan", "grade: g") + mapping("fourth", "dan", "eve", "room: g");
        Cluster cluster = begin(FIRST + direct + detour + rest);
        assertThat(cluster.host("eve").tables().rows("exam").get(KEY)).doesNotContain(Value.NULL);
        redefine(cluster, direct + detour + rest);
        redefine(cluster, direct + rest);
        redefine(cluster, FIRST + direct + rest);
        assertThat(cluster.host("eve").tables().rows("exam")).isEqualTo(Map.of(KEY, ROW));
    }

    /** Ann gets both changes at once, and bob has lost his disk while she was no neighbour of his. */
    @Test
    void theyComeBackFromAPeerThatWasAwayThroughAllOfIt() {
        Cluster cluster = begin(FIRST + ONWARD);
        cluster.host("ann").kill();
        redefine(cluster, ONWARD);
        wipe(cluster, "bob");
        redefine(cluster, FIRST + ONWARD);
        cluster.host("ann").start();
        redefine(cluster, FIRST + ONWARD);
        assertThat(cluster.hosts()).allMatch(host -> host.tables().rows("exam").equals(Map.of(KEY, ROW)));
    }

    /** Cat has had more inventories from bob than he remembers. */
    @Test
    void theyGoAtAPeerThatWasNoNeighbourDuringTheRecovery() {
        String second = mapping("second", "bob", "cat", "grade: g");
        Cluster cluster = begin(FIRST + second);
        redefine(cluster, FIRST + second.replace("second", "renamed"));
        Host cat = cluster.host("cat");
        cat.kill();
        redefine(cluster, FIRST);
        wipe(cluster, "bob");
        cat.start();
        redefine(cluster, FIRST + second.replace(" ->", ", g > 5 ->"));
        assertThat(cat.tables().rows("exam")).isEmpty();
    }

    private static Cluster begin(String mappings) {
        Cluster cluster = new Cluster(network(mappings), 1, Timing.USUAL, new Observer() {});
        cluster.startAll();
        Table exam = Objects.requireNonNull(
                cluster.host("ann").tables().peer().tables().get("exam"));
        cluster.commit("ann", null, List.of(new Edit.Insert(exam, Map.of(0, ROW.get(0), 1, ROW.get(1)))));
        cluster.runUntilQuiet();
        return cluster;
    }

    private static void wipe(Cluster cluster, String peer) {
        cluster.host(peer).wipe();
        cluster.host(peer).start();
        cluster.runUntilQuiet();
    }

    private static void redefine(Cluster cluster, String mappings) {
        cluster.runFor(1_000);
        for (Host host : cluster.hosts().stream().filter(Host::isUp).toList()) {
            host.redefine(network(mappings));
            host.start();
        }
        cluster.runUntilQuiet();
    }

    private static String mapping(String name, String source, String target, String cell) {
        return "mapping %s: %s.exam(id: i, grade: g) -> %s.exam(id: i, %s).\n".formatted(name, source, target, cell);
    }

    private static Network network(String mappings) {
        Map<String, String> files = new HashMap<>(Map.of("mappings/all.map", mappings));
        for (String peer : PEERS) {
            files.put(
                    "peers/" + peer + "/schema.sql",
                    "CREATE TABLE exam (id INTEGER PRIMARY KEY, grade INTEGER, room INTEGER);");
            files.put("peers/" + peer + "/peer.toml", "api = \"%s:7001\"\nlink = \"%s:8001\"\n".formatted(peer, peer));
        }
        return NetworkReader.read(files);
    }
}
