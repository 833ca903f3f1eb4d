package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Home returns with a backlog. It goes through a relay that needs time for each row that it reads, and so do the office's live edits. */
class BacklogTest implements Observer {
    private static final int SHEET = 20;
    private static final int BACKLOG = 10_000;

    private final Network network = network();
    private final Cluster cluster = new Cluster(network, 1, Timing.USUAL, this);
    private long distanceMs;
    private double msPerRead;
    private long reads;
    private double workMs;
    private double busyUntilMs;
    private int grades;

    @Override
    public void turned(String peer, Engine engine, List<Step> steps) {
        if (peer.equals("relay")) {
            Host relay = cluster.host(peer);
            double costMs = (relay.disk().reads() - reads) * msPerRead;
            reads = relay.disk().reads();
            workMs += costMs;
            busyUntilMs = Math.max(busyUntilMs, (double) cluster.nowMs()) + costMs;
            relay.lag(distanceMs + (long) busyUntilMs - cluster.nowMs());
        }
    }

    @BeforeEach
    void makeBacklog() {
        cluster.startAll();
        cluster.runUntilQuiet();
        cluster.host("home").setOffline(true);
        cluster.runFor(100);
        while (grades < BACKLOG) {
            cluster.commit("home", null, sheet());
        }
        cluster.host("home").setOffline(false);
    }

    @Test
    void liveEditsHardlyQueueBehindItAndTheRelayIsKeptBusy() {
        msPerRead = 2;
        long startMs = cluster.nowMs();
        long slowestMs = 0;
        for (int id = 0; shown("grade") < BACKLOG; id++) {
            long sentMs = cluster.nowMs();
            int notes = id + 1;
            cluster.commit("office", null, List.of(insert("office", "note", id)));
            assertThat(cluster.runUntil(() -> shown("note") == notes, 60_000)).isTrue();
            slowestMs = Math.max(slowestMs, cluster.nowMs() - sentMs);
        }

        assertThat(workMs).as("the relay's work").isGreaterThan(15_000);
        assertThat(slowestMs).as("the slowest live edit").isLessThan(2_000);
        assertThat((double) cluster.nowMs() - startMs).as("the backlog's time").isLessThan(1.25 * workMs);
    }

    @Test
    void aLongWayIsFilled() {
        distanceMs = 300;

        assertThat(cluster.runUntil(() -> shown("grade") == BACKLOG, 12_000)).isTrue();
    }

    /** Its seals take so long that the pace alone would let less through than it enters. */
    @Test
    void anOriginThatGoesOnWritingWorksItOffAllTheSame() {
        distanceMs = 500;
        for (int tenths = 0; tenths < 200; tenths++) {
            IntStream.range(0, 5).forEach(_ -> cluster.submit("home", null, sheet(), _ -> {}));
            cluster.runFor(100);
            assertThat(grades - shown("grade")).as("rows behind").isLessThan(BACKLOG * 5 / 4);
        }

        assertThat(grades - shown("grade")).isLessThan(BACKLOG / 4);
    }

    private int shown(String table) {
        return cluster.host("far").tables().rows(table).size();
    }

    private List<Edit> sheet() {
        return IntStream.range(0, SHEET)
                .mapToObj(_ -> insert("home", "grade", grades++))
                .toList();
    }

    private Edit insert(String peer, String table, int id) {
        return new Edit.Insert(network.peer(peer).tables().get(table), Map.of(0, new Value.Int(id)));
    }

    private static Network network() {
        Map<String, String> files = new TreeMap<>();
        for (String peer : List.of("home", "office", "relay", "far")) {
            files.put(
                    "peers/" + peer + "/schema.sql",
                    "CREATE TABLE grade (id INTEGER PRIMARY KEY); CREATE TABLE note (id INTEGER PRIMARY KEY);");
            files.put("peers/" + peer + "/peer.toml", "api = \"%s:7001\"\nlink = \"%1$s:8001\"".formatted(peer));
        }
        files.put("mappings/all.map", """
            mapping grades: home.grade(id: i) -> relay.grade(id: i).
            mapping notes: office.note(id: i) -> relay.note(id: i).
            mapping grades_on: relay.grade(id: i) -> far.grade(id: i).
            mapping notes_on: relay.note(id: i) -> far.note(id: i).
            """);
        return NetworkReader.read(files);
    }
}
