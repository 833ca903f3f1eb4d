package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.HistoryQuery;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class TimesInHistoryTest {
    private final Network network = Networks.of(
            "CREATE TABLE exam (id INTEGER PRIMARY KEY);",
            "mapping a: north.exam(id: i) -> south.exam(id: i).",
            "north",
            "south");
    private final Cluster cluster = new Cluster(network, 1, Timing.USUAL, new Observer() {});

    @Test
    @ExpectedToFail("a change is dated by its stamp, which follows the fastest clock that its origin has heard of")
    void aNeighboursWrongClockDoesNotDateOwnEdits() {
        cluster.startAll();
        cluster.runUntilQuiet();
        enter("south", 1);
        cluster.host("north").skewClock(Duration.ofDays(365).toMillis());
        enter("north", 2);
        enter("south", 3);

        assertThat(Duration.between(timeAtSouth(1), timeAtSouth(3))).isLessThan(Duration.ofDays(1));
    }

    private void enter(String peer, int id) {
        cluster.commit(
                peer,
                null,
                List.of(new Edit.Insert(Networks.table(network, peer, "exam"), Map.of(0, new Value.Int(id)))));
        cluster.runUntilQuiet();
    }

    private Instant timeAtSouth(int id) {
        HistoryQuery question = new HistoryQuery(
                Networks.table(network, "south", "exam"),
                List.of(new Value.Int(id)),
                null,
                Instant.EPOCH,
                Instant.MAX,
                null);
        return Streams.stream(cluster.host("south").engine().history(question).orElseThrow())
                .flatMap(List::stream)
                .findFirst()
                .orElseThrow()
                .time();
    }
}
