package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

/** Each grade of home gives far one row directly, and four more by way of the relay. Links carry a few rows at a time. */
class SlowPeerTest implements Observer {
    private static final Limits ONE_AT_A_TIME = new Limits(2_000, 1, 1);

    private final Network network = network();
    private final Cluster cluster = new Cluster(network, 1, new Timing(2, 10, 100, 10, 8_000, ONE_AT_A_TIME), this);
    private final List<Integer> shownAtFar = new ArrayList<>();

    private boolean isRelayBusy;

    @Override
    public void stepped(String peer, Step step, Tables tables) {
        if (peer.equals("far")) {
            shownAtFar.add(tables.rows("grade").size());
        }
    }

    @Override
    public void turned(String peer, Engine engine, List<Step> steps) {
        if (isRelayBusy && peer.equals("relay")) {
            engine.took(200);
        }
    }

    @Test
    void aRelayThatIsOnlyBusyIsWaitedFor() {
        cluster.startAll();
        cluster.runUntilQuiet();
        enterGrades();

        assertThat(cluster.runUntilQuiet()).isGreaterThan(10_000);
        assertThat(shownAtFar).containsExactly(1_500);
    }

    @Test
    void aBusyRelayThatFallsSilentIsNotWaitedFor() {
        cluster.startAll();
        cluster.runUntilQuiet();
        enterGrades();
        cluster.runFor(10_000);
        assertThat(shownAtFar).isEmpty();
        cluster.host("relay").lag(15_000);
        cluster.runFor(6_000);

        assertThat(shownAtFar).hasSize(1);
    }

    @Test
    void aRelayThatIsAlwaysSecondsLateIsNotWaitedFor() {
        cluster.startAll();
        cluster.runUntilQuiet();
        cluster.host("relay").lag(7_000);
        cluster.commit("home", null, List.of(grade(0)));
        cluster.runFor(6_000);

        assertThat(shownAtFar).hasSize(1);
    }

    @Test
    void aRelayThatKeepsCallingAndNeverAnswersIsNotWaitedFor() {
        cluster.startAll();
        cluster.runUntilQuiet();
        cluster.host("relay").lag(700);
        cluster.commit("home", null, List.of(grade(0)));
        for (int call = 0; call < 7; call++) {
            cluster.hangUp("relay", "home");
            cluster.runFor(1_200);
        }

        assertThat(shownAtFar).hasSize(1);
    }

    @Test
    void whatArrivesAfterALongRestIsNotOverdue() {
        cluster.startAll();
        cluster.runFor(40_000);
        cluster.commit("home", null, List.of(grade(0)));

        assertThat(cluster.runUntil(() -> cluster.host("far").engine().status().held() > 0, 10_000))
                .isFalse();
        assertThat(shownAtFar).containsExactly(5);
    }

    private Edit grade(int id) {
        return new Edit.Insert(network.peer("home").tables().get("grade"), Map.of(0, new Value.Int(id)));
    }

    private void enterGrades() {
        isRelayBusy = true;
        cluster.commit(
                "home", null, IntStream.range(0, 300).mapToObj(this::grade).toList());
    }

    private static Network network() {
        Map<String, String> files = new TreeMap<>();
        for (String peer : List.of("home", "relay", "far")) {
            files.put("peers/" + peer + "/schema.sql", "CREATE TABLE grade (id INTEGER PRIMARY KEY);");
            files.put("peers/" + peer + "/peer.toml", "api = '%1$s:7001'\nlink = '%1$s:8001'".formatted(peer));
        }
        files.put("mappings/all.map", """
            mapping direct: home.grade(id: i) -> far.grade(id: i).
            mapping copies: home.grade(id: i) -> relay.grade(id: i + 1000), relay.grade(id: i + 2000),
                relay.grade(id: i + 3000), relay.grade(id: i + 4000).
            mapping onwards: relay.grade(id: i) -> far.grade(id: i).
            """);
        return NetworkReader.read(files);
    }
}
