package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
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
    void aNeighboursWrongClockDoesNotDateOwnEdits() {
        cluster.startAll();
        cluster.runUntilQuiet();
        enter("south", 1);
        cluster.host("north").skewClock(Duration.ofDays(365).toMillis());
        enter("north", 2);
        enter("south", 3);

        assertThat(Duration.between(timeAtSouth(1), timeAtSouth(3))).isLessThan(Duration.ofDays(1));
    }

    @Test
    void changesAreFoundByTheirTrueTimesAlsoAfterARestart() {
        cluster.startAll();
        enter("south", 1);
        cluster.host("north").skewClock(Duration.ofDays(365).toMillis());
        enter("north", 2);
        cluster.runFor(120_000);
        cluster.host("south").kill();
        cluster.host("south").start();
        Instant since = now();
        enter("south", 3);
        enter("north", 4);
        Instant until = now();
        cluster.runFor(5_000);
        enter("south", 5);

        assertThat(atSouth(new HistoryQuery(null, null, null, since, until, null))
                        .map(entry -> entry.after().key().getFirst()))
                .containsExactly(new Value.Int(3), new Value.Int(4));
        assertThat(timeAtSouth(2)).isBetween(timeAtSouth(1), since);
    }

    @Test
    void aClockThatIsSetBackRedatesNothing() {
        cluster.startAll();
        enter("south", 1);
        Instant first = timeAtSouth(1);
        cluster.host("south").skewClock(-Duration.ofDays(365).toMillis());
        enter("north", 2);

        assertThat(timeAtSouth(1)).isEqualTo(first);
        assertThat(timeAtSouth(2)).isBetween(first, now());
    }

    @Test
    @ExpectedToFail("the times that a peer has noted are not in its log")
    void theTrueTimesOutlastTheDisk() {
        aNeighboursWrongClockDoesNotDateOwnEdits();
        Instant noted = timeAtSouth(3);
        cluster.host("south").wipe();
        cluster.host("south").start();
        cluster.runUntilQuiet();

        assertThat(timeAtSouth(3)).isEqualTo(noted);
    }

    private Instant now() {
        return Instant.ofEpochMilli(Host.EPOCH_MS + cluster.nowMs());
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
        return atSouth(question).findFirst().orElseThrow().time();
    }

    private Stream<HistoryQuery.Entry> atSouth(HistoryQuery question) {
        return Streams.stream(cluster.host("south").engine().history(question).orElseThrow())
                .flatMap(List::stream);
    }
}
