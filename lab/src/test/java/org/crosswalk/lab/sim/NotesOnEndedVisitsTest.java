package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.table;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.lab.simulation.LimitedWork;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;

/** A host has noted something on exams that home has deleted meanwhile. */
class NotesOnEndedVisitsTest {
    private final Network network = Networks.of(
            "CREATE TABLE exam (id INTEGER PRIMARY KEY, remark TEXT);",
            "mapping exams: home.exam(id: i) -> host.exam(id: i).",
            "home",
            "host");

    @Test
    void theStatusAfterATurnCostsNothingForThem() {
        assertThat(costOfStatus(200)).isLessThanOrEqualTo(costOfStatus(20));
    }

    private long costOfStatus(int exams) {
        AtomicLong cost = new AtomicLong();
        LimitedWork.iterations(() -> {
            Cluster cluster = new Cluster(network, 1, Timing.USUAL, new Observer() {});
            cluster.startAll();
            cluster.commit("home", null, each(exams, id -> Networks.insert(table(network, "home", "exam"), id)));
            cluster.runUntilQuiet();
            cluster.host("host").setOffline(true);
            cluster.commit("home", null, each(exams, id -> Networks.delete(table(network, "home", "exam"), id)));
            cluster.commit(
                    "host", null, each(exams, id -> Networks.update(table(network, "host", "exam"), id, 1, "late")));
            cluster.host("host").setOffline(false);
            cluster.runUntilQuiet();
            Engine host = cluster.host("host").engine();
            assertThat(host.status().orphans().count()).isEqualTo(exams);

            long before = LimitedWork.used();
            assertThat(host.briefStatus().orphans().count()).isEqualTo(exams);
            cost.set(LimitedWork.used() - before);
        });
        return cost.get();
    }

    private static List<Edit> each(int exams, IntFunction<Edit> edit) {
        return IntStream.range(0, exams).mapToObj(edit).toList();
    }
}
