package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.delete;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.table;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.crosswalk.lab.simulation.LimitedWork;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;

/** What a hold costs when many rows have a part in it. North's emails are UNIQUE only as south's members. */
class CrowdsAtAHoldTest {
    /** Twice the rows may cost 2.5 times as much, and so four times the rows this. */
    private static final double FOURFOLD = 2.5 * 2.5;

    private final Network network = Networks.of("""
        CREATE TABLE student (id INTEGER PRIMARY KEY, email TEXT);
        CREATE TABLE member (id INTEGER PRIMARY KEY, email TEXT UNIQUE);
        CREATE TABLE term (id INTEGER PRIMARY KEY);
        CREATE TABLE exam (id INTEGER PRIMARY KEY, term INTEGER REFERENCES term);
        """, """
        mapping members: north.student(id: i, email: e) -> south.member(id: i, email: e).
        mapping terms: north.term(id: i) -> south.term(id: i).
        """, "north", "south");

    @Test
    void oneMoreRivalCostsInStepWithTheOthers() {
        assertGrowth(
                FOURFOLD,
                rivals -> cost(
                        cluster -> {
                            cluster.host("south").setOffline(true);
                            IntStream.range(0, rivals)
                                    .forEach(id -> commit(cluster, "north", List.of(withoutEmail(id))));
                            cluster.host("south").setOffline(false);
                        },
                        cluster -> commit(cluster, "north", List.of(withoutEmail(rivals))),
                        rivals));
    }

    @Test
    void anImportOfRivalsCostsInStepWithItsRows() {
        assertGrowth(
                FOURFOLD,
                rivals -> cost(
                        _ -> {},
                        cluster -> commit(
                                cluster,
                                "north",
                                IntStream.range(0, 5 * rivals)
                                        .mapToObj(this::withoutEmail)
                                        .toList()),
                        1));
    }

    @Test
    void anOwnChildOfAHeldDeleteCostsNothingForItsSiblings() {
        assertGrowth(
                1.5,
                exams -> cost(
                        cluster -> {
                            commit(cluster, "north", List.of(insert(table(network, "north", "term"), 1)));
                            cluster.runUntilQuiet();
                            commit(
                                    cluster,
                                    "south",
                                    IntStream.range(0, 10 * exams)
                                            .mapToObj(this::exam)
                                            .toList());
                            commit(cluster, "north", List.of(delete(table(network, "north", "term"), 1)));
                        },
                        cluster -> commit(cluster, "south", List.of(exam(-1))),
                        1));
    }

    @Test
    void ofManyRivalsTheFirstThatCanShowDoes() {
        Cluster cluster = started();
        cluster.host("south").setOffline(true);
        commit(cluster, "north", List.of(withoutEmail(0), withoutEmail(1)));
        IntStream.range(2, 30).forEach(id -> commit(cluster, "north", List.of(withoutEmail(id))));
        cluster.host("south").setOffline(false);
        cluster.runUntilQuiet();

        assertThat(cluster.host("south").tables().rows("member").values())
                .containsExactly(List.of(Networks.value(2), Networks.value("n/a")));

        commit(cluster, "north", List.of(delete(table(network, "north", "student"), 2)));
        cluster.runUntilQuiet();

        assertThat(cluster.host("south").tables().rows("member").values())
                .containsExactly(List.of(Networks.value(3), Networks.value("n/a")));
    }

    private static void assertGrowth(double most, IntToLongFunction cost) {
        assertThat((double) cost.applyAsLong(160)).isLessThan(most * (double) cost.applyAsLong(40));
    }

    private long cost(Consumer<Cluster> preparation, Consumer<Cluster> work, int heldAtTheEnd) {
        AtomicLong cost = new AtomicLong();
        LimitedWork.iterations(() -> {
            Cluster cluster = started();
            preparation.accept(cluster);
            cluster.runUntilQuiet();
            long before = LimitedWork.used();
            work.accept(cluster);
            cluster.runFor(Cluster.QUIET_MS);
            cost.set(LimitedWork.used() - before);
            assertThat(cluster.host("south").engine().status().held()).isEqualTo(heldAtTheEnd);
        });
        return cost.get();
    }

    private Cluster started() {
        Cluster cluster = new Cluster(network, 1, Timing.USUAL, new Observer() {});
        cluster.startAll();
        cluster.runUntilQuiet();
        return cluster;
    }

    private static void commit(Cluster cluster, String peer, List<Edit> edits) {
        assertThat(cluster.commit(peer, null, edits)).isInstanceOf(Outcome.Committed.class);
    }

    private Edit withoutEmail(int id) {
        return insert(table(network, "north", "student"), id, "n/a");
    }

    private Edit exam(int id) {
        return insert(table(network, "south", "exam"), id, 1);
    }
}
