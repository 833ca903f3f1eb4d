package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

/** An edit overrides the values that its author saw, whatever rank those get later. */
class LaterRanksTest {
    private static final Value ONE = new Value.Int(1);
    private static final Value ART = new Value.Text("Art");
    private static final Value MUSIC = new Value.Text("Music");

    @Test
    void aCorrectionStaysUnderARankThatWasThereBefore() {
        assertThat(facultyAfter("rank = { north = 5 }")).isEqualTo(ART);
    }

    @Test
    void andUnderOneThatComesLater() {
        assertThat(facultyAfter("")).isEqualTo(ART);
    }

    @Test
    void butALaterValueWinsByThatRank() {
        Cluster cluster = corrected("");
        Table student = network("").peer("north").tables().get("student");
        cluster.commit("north", null, List.of(new Edit.Update(student, List.of(ONE), Map.of(1, MUSIC))));
        cluster.runUntilQuiet();

        assertThat(faculty(cluster)).isEqualTo(MUSIC);
    }

    private static Value facultyAfter(String firstTrust) {
        return faculty(corrected(firstTrust));
    }

    private static Cluster corrected(String firstTrust) {
        Network network = network(firstTrust);
        Cluster cluster = new Cluster(network, 1, Timing.USUAL, new Observer() {});
        cluster.startAll();
        Map<String, Table> north = network.peer("north").tables();
        cluster.commit(
                "north",
                null,
                List.of(
                        new Edit.Insert(north.get("student"), Map.of(0, ONE, 1, new Value.Text("Law"))),
                        new Edit.Insert(north.get("exam"), Map.of(0, ONE, 1, ONE))));
        cluster.runUntilQuiet();
        cluster.commit(
                "south",
                null,
                List.of(new Edit.Update(
                        network.peer("south").tables().get("result"), List.of(ONE, ONE), Map.of(1, ART))));
        cluster.runUntilQuiet();

        cluster.hosts().forEach(host -> host.redefine(network("rank = { north = 5 }")));
        cluster.startAll();
        cluster.runUntilQuiet();
        return cluster;
    }

    private static Value faculty(Cluster cluster) {
        return cluster.host("south")
                .read()
                .rows("result")
                .get(List.of(ONE, ONE))
                .get(1);
    }

    private static Network network(String trust) {
        return NetworkReader.read(
                Map.of(
                        "peers/north/schema.sql",
                        """
                CREATE TABLE student (id INTEGER PRIMARY KEY, faculty TEXT);
                CREATE TABLE exam (id INTEGER, student INTEGER REFERENCES student, PRIMARY KEY (id, student));""",
                        "peers/north/peer.toml",
                        "api = 'north:1'\nlink = 'north:2'",
                        "peers/south/schema.sql",
                        "CREATE TABLE result (id INTEGER, faculty TEXT, student INTEGER, PRIMARY KEY (id, student));",
                        "peers/south/peer.toml",
                        "api = 'south:1'\n[trust]\n" + trust,
                        "mappings/all.map",
                        "mapping out: north.student(id: s, faculty: f), north.exam(id: i, student: s) -> south.result(id: i, student: s, faculty: f)."));
    }
}
