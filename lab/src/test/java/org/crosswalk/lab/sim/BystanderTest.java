package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

/**
 * Home sends its grades to a troubled peer and to a well one. A stranger shares only a catalogue with home's archive. So it is no neighbour
 * of those three, and keeps nothing for them against the loss of a disk.
 */
class BystanderTest implements Observer {
    /** A stranger is told of fewer stuck grades than these. */
    private static final int OVERHEARD = 300;

    private Network network = network("archive");
    private Cluster cluster = new Cluster(network, 1, Timing.USUAL, this);
    private int grades;
    private long toldStranger;

    @Override
    public void sent(String from, String to, byte[] frame) {
        toldStranger += to.equals("stranger") ? frame.length : 0;
    }

    @Test
    void aSlowPeerHoldsNobodyElseUp() {
        cluster.startAll();
        cluster.runUntilQuiet();
        cluster.host("troubled").lag(15_000);
        for (int second = 0; second < 100; second++) {
            enter(1);
            cluster.runFor(1_000);
            assertThat(gradesAt("well")).isGreaterThan(grades - 7);
        }
        assertThat(gradesAt("troubled")).isBetween(1, grades - 10);
        cluster.host("troubled").lag(0);
        cluster.runFor(40_000);
        assertThat(gradesAt("troubled")).isEqualTo(grades);
    }

    @Test
    void whatAnOutageCostsAStrangerDoesNotGrowWithTheEdits() {
        requireFlatCost();
    }

    @Test
    void norIfItIsTheWellOnesNeighbour() {
        network = network("well");
        cluster = new Cluster(network, 1, Timing.USUAL, this);
        requireFlatCost();
    }

    private void requireFlatCost() {
        cluster.startAll();
        cluster.host("troubled").setOffline(true);
        enter(OVERHEARD);
        cluster.runUntilQuiet();
        long atFirst = toldStranger;
        enter(1_000);
        cluster.runUntilQuiet();

        assertThat(gradesAt("well")).isEqualTo(grades);
        assertThat(toldStranger - atFirst).isLessThan(grades);
        cluster.host("troubled").setOffline(false);
        cluster.runUntilQuiet();
        assertThat(gradesAt("troubled")).isEqualTo(grades);
    }

    @Test
    void norDoesItWhenTheStrangerConnectsAgain() {
        cluster.startAll();
        cluster.host("troubled").setOffline(true);
        // It overhears the first notices.
        enter(10);
        cluster.runUntilQuiet();
        enter(OVERHEARD);
        cluster.runUntilQuiet();
        long atFirst = toldStranger;
        enter(1_000);
        cluster.hangUp("stranger", "archive");
        enter(1_000);
        cluster.host("troubled").setOffline(false);
        cluster.runUntilQuiet();

        assertThat(gradesAt("troubled")).isEqualTo(grades);
        assertThat(toldStranger - atFirst).isLessThan(grades);
    }

    @Test
    void aBusyOriginKeepsNothingBackFromAWellPeerInALongOutage() {
        cluster.startAll();
        cluster.host("troubled").setOffline(true);
        enter(2_100);
        cluster.runUntilQuiet();
        for (int second = 0; second < 30; second++) {
            cluster.host("home").engine().took(second == 0 ? 10_000 : 900);
            int before = grades;
            enter(20);
            cluster.runFor(800);
            assertThat(gradesAt("well")).isGreaterThanOrEqualTo(before);
        }
    }

    private void enter(int count) {
        for (int i = 0; i < count; i++) {
            var grade = new Edit.Insert(network.peer("home").tables().get("grade"), Map.of(0, new Value.Int(++grades)));
            cluster.commit("home", null, List.of(grade));
        }
    }

    private int gradesAt(String peer) {
        return cluster.host(peer).tables().rows("grade").size();
    }

    private static Network network(String partner) {
        Map<String, String> files = new TreeMap<>();
        int port = 7_000;
        for (String peer : List.of("home", "troubled", "well", "archive", "stranger")) {
            files.put(
                    "peers/" + peer + "/schema.sql",
                    "CREATE TABLE grade (id INTEGER PRIMARY KEY); CREATE TABLE course (id INTEGER PRIMARY KEY);");
            files.put(
                    "peers/" + peer + "/peer.toml",
                    "api = \"127.0.0.1:%d\"\nlink = \"127.0.0.1:%d\"\n".formatted(port + 1, port + 2));
            port += 2;
        }
        files.put("mappings/all.map", """
            mapping a: home.grade(id: i) -> troubled.grade(id: i).
            mapping b: home.grade(id: i) -> well.grade(id: i).
            mapping c: troubled.grade(id: i) -> well.grade(id: i).
            mapping e: home.course(id: i) -> archive.course(id: i).
            mapping d: stranger.course(id: i) -> %s.course(id: i).
            """.formatted(partner));
        return NetworkReader.read(files);
    }
}
