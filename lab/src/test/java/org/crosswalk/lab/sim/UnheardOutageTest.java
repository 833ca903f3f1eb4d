package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.table;

import java.util.List;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A visit waits at the campus with a transaction whose origin has left. The relay that lets an exam through for it knows nothing of that. */
class UnheardOutageTest {
    private static final String SCHEMA = """
            CREATE TABLE room (id INTEGER PRIMARY KEY, seats INTEGER);
            CREATE TABLE visit (student INTEGER PRIMARY KEY);
            CREATE TABLE exam (student INTEGER PRIMARY KEY);
            """;
    private static final String MAPPINGS = """
            mapping a: office.room(id: i, seats: n) -> home.room(id: i, seats: n).
            mapping b: home.room(id: i, seats: n) -> campus.room(id: i, seats: n).
            mapping c: home.visit(student: s) -> campus.visit(student: s).
            mapping d: home.visit(student: s) -> relay.visit(student: s).
            mapping e: relay.exam(student: s), relay.visit(student: s) -> %s.exam(student: s).
            mapping f: hub.exam(student: s) -> campus.exam(student: s).
            """;

    @ParameterizedTest
    @CsvSource({"campus, 1000", "campus, 60000", "hub, 1000", "hub, 60000"})
    void theExamWaitsWithItsVisit(String nextOnItsWay, long laterMs) {
        Network network =
                Networks.of(SCHEMA, MAPPINGS.formatted(nextOnItsWay), "office", "home", "relay", "hub", "campus");
        Cluster cluster = new Cluster(network, 1, Timing.USUAL, new Observer() {});
        cluster.startAll();
        cluster.runUntilQuiet();
        cluster.setCut("home", "office", true);
        cluster.commit("office", null, List.of(insert(table(network, "office", "room"), 1, 20)));
        cluster.runFor(500);
        cluster.host("office").kill();
        cluster.setCut("home", "office", false);
        cluster.commit(
                "home",
                null,
                List.of(insert(table(network, "home", "room"), 1, 21), insert(table(network, "home", "visit"), 7)));
        cluster.runFor(laterMs);

        cluster.commit("relay", null, List.of(insert(table(network, "relay", "exam"), 7)));
        cluster.runUntilQuiet();

        Host campus = cluster.host("campus");
        assertThat(campus.tables().rows("visit")).as("visits").isEmpty();
        assertThat(campus.tables().rows("exam")).as("exams").isEmpty();
        cluster.host("office").start();
        cluster.runUntilQuiet();
        assertThat(campus.tables().rows("visit")).hasSize(1);
        assertThat(campus.tables().rows("exam")).hasSize(1);
    }
}
