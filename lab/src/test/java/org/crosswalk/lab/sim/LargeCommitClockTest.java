package org.crosswalk.lab.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A large transaction does not set its peer's clock ahead. */
class LargeCommitClockTest {
    private static final int ROWS = 3_000;
    private static final String SCHEMA = "CREATE TABLE exam (id INTEGER PRIMARY KEY);";

    private final Network network = NetworkReader.read(Map.of(
            "peers/north/schema.sql",
            SCHEMA,
            "peers/north/peer.toml",
            "api = '127.0.0.1:7001'\nlink = '127.0.0.1:8001'",
            "peers/south/schema.sql",
            SCHEMA,
            "peers/south/peer.toml",
            "api = '127.0.0.1:7002'\nlink = '127.0.0.1:8002'"));

    @ParameterizedTest
    @ValueSource(ints = {0, 1, Integer.MAX_VALUE})
    void aLaterEditElsewhereHasTheLaterStamp(int smallOnesBeside) {
        Cluster cluster = new Cluster(
                network, 1, new Timing(2, 10, 40, 500, 8_000, new Limits(100_000, 1_024, 8)), new Observer() {});
        cluster.startAll();
        cluster.runUntilQuiet();
        List<Outcome> answers = new ArrayList<>();
        long startMs = cluster.nowMs();

        cluster.submit("north", null, exams("north", 0, ROWS), answers::add);
        for (int i = 0; i < smallOnesBeside && answers.isEmpty(); i++) {
            cluster.commit("north", null, exams("north", ROWS + i, 1));
            cluster.runFor(1);
        }
        cluster.runUntil(() -> !answers.isEmpty(), 60_000);

        assertThat(answers).singleElement().isInstanceOf(Outcome.Committed.class);
        assertThat(cluster.nowMs() - startMs)
                .as("virtual milliseconds until the answer")
                .isLessThan(2_000);
        Outcome.Committed earlier = (Outcome.Committed) cluster.commit("north", null, exams("north", -1, 1));
        cluster.runFor(20);
        Outcome.Committed later = (Outcome.Committed) cluster.commit("south", null, exams("south", -1, 1));
        assertThat(later.stamp()).isGreaterThan(earlier.stamp());
    }

    private List<Edit> exams(String peer, int first, int count) {
        return IntStream.range(first, first + count)
                .<Edit>mapToObj(id -> new Edit.Insert(
                        requireNonNull(network.peer(peer).tables().get("exam")), Map.of(0, new Value.Int(id))))
                .toList();
    }
}
