package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.update;
import static org.crosswalk.lab.sim.Networks.value;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosswalk.core.storage.Space;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A short message lands on rows with long texts, and so takes several turns. */
class HeavyRowsTest {
    private static final int ROWS = 50;

    private final Network network = Networks.of(
            "CREATE TABLE exam (id INTEGER PRIMARY KEY, grade INTEGER, essay TEXT);", """
            mapping a: north.exam(id: i, grade: g) -> relay.exam(id: i, grade: g).
            mapping b: relay.exam(id: i, grade: g) -> laptop.exam(id: i, grade: g).
            """, "north", "relay", "laptop");
    private final Cluster cluster = new Cluster(network, 1, Timing.USUAL, new Observer() {});

    @ParameterizedTest
    @CsvSource({"relay, 1", "relay, 2", "laptop, 1", "laptop, 3"})
    void itShowsWholeThoughItsReceiverStopsAmidIt(String receiver, int batches) {
        cluster.startAll();
        cluster.runUntilQuiet();
        commit("north", id -> insert(exams("north"), id, 0));
        cluster.runUntilQuiet();
        commit(receiver, id -> update(exams(receiver), id, 2, id + "x".repeat(1_000_000)));
        cluster.runUntilQuiet();

        Host host = cluster.host(receiver);
        host.disk().failAfterWritesTo(Space.ROW, batches);
        commit("north", id -> update(exams("north"), id, 1, 7));
        assertThat(cluster.runUntil(() -> !host.isUp(), 60_000)).isTrue();
        host.disk().setRoom(Long.MAX_VALUE);
        host.start();

        assertThat(cluster.runUntil(() -> graded("relay") + graded("laptop") == 2 * ROWS, 120_000))
                .isTrue();
        cluster.runUntilQuiet();
        assertThat(cluster.hosts()).allMatch(each -> each.engine().status().held() == 0);
    }

    private long graded(String peer) {
        long count = cluster.host(peer).tables().rows("exam").values().stream()
                .filter(row -> row.get(1).equals(value(7)))
                .count();
        assertThat(count).as("the grades at %s", peer).isIn(0L, (long) ROWS);
        return count;
    }

    private void commit(String peer, IntFunction<Edit> edit) {
        List<Edit> edits = IntStream.range(0, ROWS).mapToObj(edit).toList();
        assertThat(cluster.commit(peer, null, edits)).isInstanceOf(Outcome.Committed.class);
    }

    private Table exams(String peer) {
        return Networks.table(network, peer, "exam");
    }
}
