package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.insert;

import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Home returns with a backlog for the registry, and the office's exams go there by the same link. */
class PassingTest {
    private static final int BACKLOG = 1_000;

    private final Network network =
            Networks.of("CREATE TABLE exam (id INTEGER PRIMARY KEY);", """
        mapping a: office.exam(id: i) -> home.exam(id: i).
        mapping b: home.exam(id: i) -> registry.exam(id: i).
        """, "office", "home", "registry");
    private final Cluster cluster =
            new Cluster(network, 1, new Timing(2, 10, 40, 500, 8_000, new Limits(20, 16_384, 256)), new Observer() {});

    @BeforeEach
    void makeBacklog() {
        cluster.startAll();
        cluster.runUntilQuiet();
        cluster.host("home").setOffline(true);
        cluster.runFor(2_000);
        IntStream.range(0, BACKLOG).forEach(id -> cluster.commit("home", null, List.of(insert(exams("home"), id))));
        cluster.host("home").setOffline(false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherOriginsExamGoesAhead(boolean restarts) {
        if (restarts) {
            cluster.runFor(20);
            cluster.host("home").kill();
            cluster.host("home").start();
        }
        assertThat(cluster.runUntil(() -> shows(20), 10_000)).isTrue();

        cluster.commit("office", null, List.of(insert(exams("office"), BACKLOG)));

        assertThat(cluster.runUntil(() -> shows(BACKLOG), 10_000)).isTrue();
        assertThat(shows(BACKLOG / 2)).isFalse();
        cluster.runUntilQuiet();
        assertThat(cluster.host("registry").tables().rows("exam")).hasSize(BACKLOG + 1);
    }

    @Test
    void soDoesOneThatComesBeforeTheRegistryIsBack() {
        cluster.host("registry").setOffline(true);
        cluster.commit("office", null, List.of(insert(exams("office"), BACKLOG)));
        cluster.runFor(2_000);

        cluster.host("registry").setOffline(false);

        assertThat(cluster.runUntil(() -> shows(BACKLOG), 10_000)).isTrue();
        assertThat(shows(BACKLOG / 2)).isFalse();
    }

    private boolean shows(int id) {
        return cluster.host("registry").tables().rows("exam").containsKey(List.<Value>of(new Value.Int(id)));
    }

    private Table exams(String peer) {
        return Networks.table(network, peer, "exam");
    }
}
