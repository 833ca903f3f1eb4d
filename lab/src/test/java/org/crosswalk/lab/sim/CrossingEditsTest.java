package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.delete;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.update;

import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.junit.jupiter.api.Test;

/** A sheet is answered before it is sent on. Another transaction meets one of its rows in between. */
class CrossingEditsTest implements Observer {
    private static final int SHEET = 50;

    private final Network network = Networks.of("""
            CREATE TABLE exam (id INTEGER PRIMARY KEY, student INTEGER, grade INTEGER, remark TEXT);
            CREATE TABLE visitor (student INTEGER PRIMARY KEY);
            """, """
            mapping a: office.exam(id: i, student: s, remark: r) -> home.exam(id: i, student: s, remark: r).
            mapping b: home.exam(id: i, student: s, grade: g, remark: r) -> relay.exam(id: i, student: s, grade: g, remark: r).
            mapping c: home.visitor(student: s) -> relay.visitor(student: s).
            mapping d: relay.exam(id: i, student: s, grade: g), relay.visitor(student: s) -> far.exam(id: i, student: s, grade: g).
            mapping e: home.visitor(student: s) -> office.visitor(student: s).
            mapping f: office.visitor(student: s) -> far.visitor(student: s).
            mapping g: desk.visitor(student: s) -> relay.visitor(student: s).
            """, "office", "home", "relay", "far", "desk");

    @Test
    void aSheetShowsWholeThoughAnEarlierEditArrivesJustAfterIt() {
        Cluster cluster = start();
        cluster.commit(
                "office",
                null,
                IntStream.range(0, SHEET)
                        .mapToObj(id -> insert(table("office", "exam"), id, 1))
                        .toList());
        cluster.runUntilQuiet();
        for (int gapMs = 1; gapMs < 30; gapMs++) {
            int grade = gapMs;
            long before = cluster.host("relay").engine().lastStep();
            cluster.commit("office", null, List.of(update(table("office", "exam"), 0, 3, "remark " + gapMs)));
            cluster.runFor(gapMs % 10);
            Outcome sheet = cluster.commit(
                    "home",
                    null,
                    IntStream.range(0, SHEET)
                            .mapToObj(id -> update(table("home", "exam"), id, 2, grade))
                            .toList());
            cluster.runUntilQuiet();

            assertThat(stepsNaming(cluster, "relay", before, sheet))
                    .singleElement()
                    .satisfies(step -> assertThat(step.changes()).hasSize(SHEET));
        }
    }

    @Test
    void anExamIsListedBehindTheSheetThatEnrolsItsStudent() {
        Cluster cluster = start();
        cluster.host("office").kill();
        cluster.submit(
                "home",
                null,
                IntStream.range(0, SHEET)
                        .mapToObj(student -> insert(table("home", "visitor"), student))
                        .toList(),
                _ -> {});
        Outcome exam = cluster.commit("home", null, List.of(insert(table("home", "exam"), 1, 1)));
        cluster.runUntilQuiet();

        assertThat(cluster.host("far").engine().held(null, 10)).hasSize(2);
        cluster.host("office").start();
        cluster.runUntilQuiet();
        assertThat(stepsNaming(cluster, "far", 0, exam)).hasSize(1);
    }

    @Test
    void aStepNamesAnExamThatAnEarlierEnrolmentLetsThroughLate() {
        Cluster cluster = start();
        cluster.host("desk").setOffline(true);
        cluster.runUntilQuiet();
        cluster.commit("desk", null, List.of(insert(table("desk", "visitor"), 1)));
        cluster.runUntilQuiet();
        Outcome exam = cluster.commit("home", null, List.of(insert(table("home", "exam"), 1, 1)));
        cluster.runUntilQuiet();
        cluster.host("desk").setOffline(false);
        cluster.runUntilQuiet();

        assertThat(stepsNaming(cluster, "far", 0, exam)).hasSize(1);
    }

    @Test
    void aLaterEditShowsNothingOfAnUnfinishedOneThatWaits() {
        Cluster cluster = start(new Limits(4_000, 1 << 18, 2));
        cluster.commit("home", null, List.of(insert(table("home", "visitor"), 1)));
        cluster.commit(
                "home",
                null,
                IntStream.range(0, 4 * SHEET)
                        .mapToObj(id -> insert(table("home", "exam"), id, 1))
                        .toList());
        cluster.runUntilQuiet();
        cluster.host("office").kill();
        cluster.runUntilQuiet();

        cluster.commit("home", null, List.of(delete(table("home", "visitor"), 1)));
        cluster.commit("home", null, List.of(update(table("home", "exam"), 4 * SHEET - 1, 2, 7)));
        cluster.runUntilQuiet();

        assertThat(cluster.host("far").tables().rows("exam")).hasSize(4 * SHEET);
    }

    @Test
    void anEditCostsNoMoreForThoseThatWaitForTheSameRows() {
        assertThat(readsForEachOf(40)).isLessThan(readsForEachOf(4) * 5 / 4);
    }

    /** So many edits at once end and begin a visit with many exams. */
    private long readsForEachOf(int edits) {
        Cluster cluster = start(new Limits(4_000, 1 << 18, 20));
        Table visitor = table("relay", "visitor");
        cluster.commit("relay", null, List.of(insert(visitor, 1)));
        cluster.commit(
                "home",
                null,
                IntStream.range(0, 4 * SHEET)
                        .mapToObj(id -> insert(table("home", "exam"), id, 1))
                        .toList());
        cluster.runUntilQuiet();
        long before = cluster.host("relay").disk().reads();
        for (int edit = 0; edit < edits; edit++) {
            cluster.submit("relay", null, List.of(edit % 2 == 0 ? delete(visitor, 1) : insert(visitor, 1)), _ -> {});
        }
        cluster.runUntilQuiet();

        assertThat(cluster.host("far").tables().rows("exam")).hasSize(4 * SHEET);
        return (cluster.host("relay").disk().reads() - before) / edits;
    }

    private Cluster start() {
        return start(Limits.USUAL);
    }

    private Cluster start(Limits limits) {
        Cluster cluster = new Cluster(network, 1, new Timing(2, 10, 10, 10, 8_000, limits), this);
        cluster.startAll();
        cluster.runUntilQuiet();
        return cluster;
    }

    private static List<Step> stepsNaming(Cluster cluster, String peer, long after, Outcome outcome) {
        String transaction = ((Outcome.Committed) outcome).transaction();
        return cluster.host(peer).engine().steps(after, 100).orElseThrow().stream()
                .filter(step -> step.transactions().contains(transaction))
                .toList();
    }

    private Table table(String peer, String name) {
        return Networks.table(network, peer, name);
    }
}
