package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.table;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.lab.simulation.LimitedWork;
import org.crosswalk.network.Network;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An overloaded office takes a minute to seal the end of an enrolment. A relay leaves out all of home's exams on account of that. */
class FlatCostsOfWaitingTest {
    private static final int FEW = 400;
    private static final int OTHERS = 50;

    /** The board and the links may keep only some kilobytes in the heap. */
    private static final Timing CRAMPED = new Timing(2, 10, 40, 500, 8_000, new Limits(4_000, 1_024, 256));

    private final Network network = Networks.of("""
        CREATE TABLE enrolment (student INTEGER PRIMARY KEY);
        CREATE TABLE exam (id INTEGER PRIMARY KEY, student INTEGER);
        """, """
        mapping a: office.enrolment(student: s) -> slow.enrolment(student: s).
        mapping b: office.enrolment(student: s) -> relay.enrolment(student: s).
        mapping c: home.exam(id: i, student: s) -> relay.exam(id: i, student: s).
        mapping d: relay.exam(id: i, student: s), relay.enrolment(student: s) -> registry.exam(id: i, student: s).
        mapping e: other.enrolment(student: s) -> registry.enrolment(student: s).
        """, "other", "home", "office", "slow", "relay", "registry");

    @Test
    void aWaitingTransactionCostsTheSameHoweverManyWaitWithIt() {
        assertThat(LimitedWork.iterations(() -> enterExams(4 * FEW)))
                .isLessThan(6 * LimitedWork.iterations(() -> enterExams(FEW)));
    }

    @Test
    void otherTransactionsDoNotHaveAllThatWaitDecidedAgain() {
        assertThat(costOfOthersBeside(4 * FEW)).isLessThan(3 * costOfOthersBeside(FEW / 2));
    }

    @Test
    @ExpectedToFail("each transaction that waits has a record in the heap")
    void whatWaitsTakesBoundedMemory() {
        int many = Footprint.of(leaveWaiting(4 * FEW, CRAMPED).host("registry").engine());
        int few = Footprint.of(leaveWaiting(2 * FEW, CRAMPED).host("registry").engine());

        assertThat(many - few).as("objects for %d more", 2 * FEW).isLessThan(FEW);
    }

    private void enterExams(int count) {
        release(leaveWaiting(count, Timing.USUAL), count);
    }

    /** Each comes when any rest after the last decision has ended. */
    private long costOfOthersBeside(int waiting) {
        AtomicLong cost = new AtomicLong();
        LimitedWork.iterations(() -> {
            Cluster cluster = leaveWaiting(waiting, Timing.USUAL);
            long before = LimitedWork.used();
            for (int id = 0; id < OTHERS; id++) {
                keepPatient(cluster);
                cluster.submit("other", null, List.of(insert(table(network, "other", "enrolment"), id)), _ -> {});
                cluster.runFor(200);
            }
            cost.set(LimitedWork.used() - before);
            assertThat(cluster.host("registry").tables().rows("enrolment")).hasSize(OTHERS);
            release(cluster, waiting);
        });
        return cost.get();
    }

    private Cluster leaveWaiting(int count, Timing timing) {
        Cluster cluster = new Cluster(network, 1, timing, new Observer() {});
        cluster.startAll();
        cluster.commit("office", null, List.of(insert(table(network, "office", "enrolment"), 1)));
        cluster.runUntilQuiet();
        cluster.commit("home", null, List.of(insert(table(network, "home", "exam"), -1, 1)));
        cluster.runUntilQuiet();
        cluster.host("slow").lag(200_000);
        cluster.commit("office", null, List.of(Networks.delete(table(network, "office", "enrolment"), 1)));
        cluster.runFor(500);
        for (int id = 0; id < count; id++) {
            if (id % 40 == 0) {
                keepPatient(cluster);
            }
            cluster.submit("home", null, List.of(insert(table(network, "home", "exam"), id, 1)), _ -> {});
            cluster.runFor(25);
        }
        cluster.runFor(10_000);
        assertThat(cluster.host("registry").engine().status().held()).isEqualTo(count);
        return cluster;
    }

    /** A long turn each second keeps the office patient with its slow neighbour. */
    private static void keepPatient(Cluster cluster) {
        cluster.host("office").running().input(engine -> engine.took(10_000));
    }

    private static void release(Cluster cluster, int count) {
        cluster.host("slow").kill();
        cluster.runFor(10_000);
        assertThat(cluster.host("registry").engine().status().held()).isZero();
        assertThat(cluster.host("registry").tables().rows("exam")).isEmpty();
        assertThat(cluster.host("relay").tables().rows("exam")).hasSize(count + 1);
    }
}
