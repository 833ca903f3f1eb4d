package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.table;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.crosswalk.core.admission.SpillMap;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.lab.simulation.LimitedWork;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;

/** Each of home's transactions waits at the registry, since its enrolment is stuck behind an absent relay. */
class FlatCostsOfWaitingTest {
    private static final int FEW = 400;
    private static final int OTHERS = 50;

    private final Network network = Networks.of("""
        CREATE TABLE enrolment (student INTEGER PRIMARY KEY);
        CREATE TABLE exam (id INTEGER PRIMARY KEY, student INTEGER);
        """, """
        mapping a: home.enrolment(student: s) -> relay.enrolment(student: s).
        mapping b: relay.enrolment(student: s) -> registry.enrolment(student: s).
        mapping c: home.exam(id: i, student: s) -> registry.exam(id: i, student: s).
        mapping d: other.enrolment(student: s) -> registry.enrolment(student: s).
        """, "other", "home", "relay", "registry");

    private final Multiset<String> turns = HashMultiset.create();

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
    void whatWaitsTakesBoundedMemory() {
        int full = SpillMap.USUAL_SIZE + FEW;
        Cluster cluster = leaveWaiting(full);
        List<Host> hosts = List.of(cluster.host("home"), cluster.host("registry"), cluster.host("other"));
        Map<Host, Integer> few = Maps.toMap(hosts, host -> Footprint.of(host.engine()));

        addWaiting(cluster, full, full + 2 * FEW);

        few.forEach((host, objects) -> assertThat(Footprint.of(host.engine()) - objects)
                .as("objects at %s for %d more", host.name(), 2 * FEW)
                .isLessThan(FEW));
        assertThat(few.get(cluster.host("registry"))).isGreaterThan(SpillMap.USUAL_SIZE);
    }

    /** Each decision passes all that wait, so their number must not grow in step with those. */
    @Test
    void aStartJudgesAllThatWaitInAFewDecisions() {
        long many = turnsOfAStartBeside(30 * FEW);
        long few = turnsOfAStartBeside(5 * FEW);
        assertThat(many).isLessThan(5 * few / 2);
    }

    private long turnsOfAStartBeside(int waiting) {
        Cluster cluster = leaveWaiting(waiting);
        Host registry = cluster.host("registry");
        registry.kill();
        turns.clear();
        registry.start();
        cluster.runFor(5_000);
        assertThat(registry.engine().status().held()).isEqualTo(waiting);
        return turns.count("registry");
    }

    private void enterExams(int count) {
        release(leaveWaiting(count), count);
    }

    /** Each comes when any rest after the last decision has ended. */
    private long costOfOthersBeside(int waiting) {
        AtomicLong cost = new AtomicLong();
        LimitedWork.iterations(() -> {
            Cluster cluster = leaveWaiting(waiting);
            long before = LimitedWork.used();
            for (int id = 0; id < OTHERS; id++) {

                cluster.submit("other", null, List.of(insert(table(network, "other", "enrolment"), id)), _ -> {});
                cluster.runFor(200);
            }
            cost.set(LimitedWork.used() - before);
            assertThat(cluster.host("registry").tables().rows("enrolment")).hasSize(OTHERS);
            release(cluster, waiting);
        });
        return cost.get();
    }

    private Cluster leaveWaiting(int count) {
        Cluster cluster = new Cluster(network, 1, Timing.USUAL, new Observer() {
            @Override
            public void turned(String peer, Engine engine, List<Step> steps) {
                turns.add(peer);
            }
        });
        cluster.startAll();
        cluster.runUntilQuiet();
        cluster.host("relay").setOffline(true);
        addWaiting(cluster, 0, count);
        return cluster;
    }

    private void addWaiting(Cluster cluster, int first, int count) {
        for (int id = first; id < count; id++) {
            cluster.submit(
                    "home",
                    null,
                    List.of(
                            insert(table(network, "home", "enrolment"), id),
                            insert(table(network, "home", "exam"), id, id)),
                    _ -> {});
            cluster.runFor(25);
        }
        cluster.runFor(10_000);
        assertThat(cluster.host("registry").engine().status().held()).isEqualTo(count);
    }

    private static void release(Cluster cluster, int count) {
        cluster.host("relay").setOffline(false);
        cluster.runFor(10_000);
        assertThat(cluster.host("registry").engine().status().held()).isZero();
        assertThat(cluster.host("registry").tables().rows("exam")).hasSize(count);
    }
}
