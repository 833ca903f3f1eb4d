package org.crosswalk.lab.sim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.value;

import java.util.List;
import java.util.Map;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

/** North fills in a wrong passport for a student, and corrects it. South is sent the students who visit it. */
class FormerBindingsTest implements Observer {
    private static final String VISITORS =
            "mapping b: north.student(nr: s, passport: p), north.visit(student: s) -> south.visitor(id: s, passport: p).";

    private final Cluster cluster = new Cluster(network(VISITORS), 1, Timing.USUAL, this);
    private final StringBuilder toSouth = new StringBuilder();

    @Test
    void aJoinThatOpensLaterSendsOnlyTheCorrection() {
        define(VISITORS);
        applyFillAndCorrect();
        commit("north", insert(table("north", "visit"), 1));
        assertOnlyTheCorrectionIsSent();
    }

    @Test
    void soDoesAMappingThatIsAddedLater() {
        define("");
        commit("north", insert(table("north", "visit"), 1));
        applyFillAndCorrect();
        define(VISITORS);
        assertOnlyTheCorrectionIsSent();
    }

    /** South could hold the correction, and would then show the first passport. */
    @Test
    void bothAreSentOnceAVisitTurnsOutToBeOlder() {
        define(VISITORS);
        cluster.host("west").setOffline(true);
        commit("west", insert(table("west", "visit"), 1));
        applyFillAndCorrect();
        commit("north", insert(table("north", "visit"), 1));
        assertThat(toSouth.indexOf("mistaken")).isNegative();
        cluster.host("west").setOffline(false);
        cluster.runUntilQuiet();
        assertThat(toSouth.indexOf("mistaken")).isPositive();
    }

    @Override
    public void sent(String from, String to, byte[] frame) {
        if (to.equals("south")) {
            toSouth.append(new String(frame, ISO_8859_1));
        }
    }

    private void assertOnlyTheCorrectionIsSent() {
        for (String peer : List.of("south", "north", "south")) {
            cluster.host(peer).wipe();
            cluster.host(peer).start();
            cluster.runUntilQuiet();
            assertThat(cluster.host("south").tables().rows("visitor").values())
                    .containsExactly(List.of(value(1), value("corrected")));
        }
        assertThat(toSouth.indexOf("mistaken")).isNegative();
    }

    private void applyFillAndCorrect() {
        commit("office", insert(table("office", "applicant"), 1));
        for (String passport : List.of("mistaken", "corrected")) {
            List<Value> key = cluster.host("north")
                    .tables()
                    .rows("student")
                    .keySet()
                    .iterator()
                    .next();
            commit("north", new Edit.Update(table("north", "student"), key, Map.of(0, value(passport))));
        }
    }

    private void define(String mappings) {
        for (Host host : cluster.hosts()) {
            host.redefine(network(mappings));
            host.start();
        }
        cluster.runUntilQuiet();
    }

    private Table table(String peer, String name) {
        return cluster.host(peer).tables().peer().tables().get(name);
    }

    private void commit(String peer, Edit edit) {
        cluster.commit(peer, null, List.of(edit));
        cluster.runUntilQuiet();
    }

    private static Network network(String mappings) {
        return Networks.of("""
            CREATE TABLE applicant (id INTEGER PRIMARY KEY);
            CREATE TABLE student (passport TEXT PRIMARY KEY, nr INTEGER UNIQUE);
            CREATE TABLE visit (student INTEGER PRIMARY KEY);
            CREATE TABLE visitor (id INTEGER PRIMARY KEY, passport TEXT);
            """, """
            mapping a: office.applicant(id: s) -> north.student(passport: p, nr: s).
            mapping c: west.visit(student: s) -> north.visit(student: s).
            """ + mappings, "office", "north", "south", "west");
    }
}
