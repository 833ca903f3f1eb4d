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
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimesInHistoryTest {
    private static final long YEAR_MS = Duration.ofDays(365).toMillis();

    private final Network network = Networks.of(
            "CREATE TABLE exam (id INTEGER PRIMARY KEY);",
            "mapping a: north.exam(id: i) -> south.exam(id: i). mapping b: west.exam(id: i) -> south.exam(id: i).",
            "north",
            "south",
            "west");
    private final Cluster cluster = new Cluster(network, 1, Timing.USUAL, new Observer() {});

    @Test
    void aNeighboursWrongClockDoesNotDateOwnEdits() {
        cluster.startAll();
        cluster.runUntilQuiet();
        enter("south", 1);
        cluster.host("north").skewClock(YEAR_MS);
        enter("north", 2);
        enter("south", 3);

        assertThat(Duration.between(timeAtSouth(1), timeAtSouth(3))).isLessThan(Duration.ofDays(1));
    }

    @Test
    void norTheNeighboursOwnAlsoAfterALostDisk() {
        startAndAgree();
        cluster.host("north").skewClock(YEAR_MS);
        enter("north", 2);
        enter("south", 3);
        List<Instant> times = timesAtSouth(null, now());

        assertThat(times).hasSize(3).isSorted().doesNotHaveDuplicates();
        assertThat(timesAtSouth(null, times.getLast())).hasSize(2);

        cluster.host("south").wipe();
        cluster.host("south").start();
        cluster.runFor(3 * Cluster.QUIET_MS);
        enter("north", 4);
        assertThat(timesAtSouth(null, now())).hasSize(4).containsAll(times);
    }

    @Test
    void norThoseThatARecoveryBrings() {
        startAndAgree();
        cluster.host("south").wipe();
        cluster.host("north").skewClock(YEAR_MS);
        enter("north", 2);
        enter("west", 3);

        cluster.host("south").start();
        cluster.runFor(3 * Cluster.QUIET_MS);
        List<Instant> times = timesAtSouth(null, now());
        assertThat(times).hasSize(3);

        cluster.host("south").wipe();
        cluster.host("south").start();
        cluster.runFor(3 * Cluster.QUIET_MS);
        assertThat(timesAtSouth(null, now())).isEqualTo(times);
    }

    @Test
    void whatWasEnteredOfflineMeanwhileKeepsItsTime() {
        startAndAgree();
        cluster.host("west").setOffline(true);
        cluster.host("north").skewClock(YEAR_MS);
        enter("north", 2);
        Instant before = now();
        enter("west", 3);
        Instant after = now();
        cluster.runFor(Duration.ofMinutes(3).toMillis());
        cluster.host("west").setOffline(false);
        cluster.runUntilQuiet();

        assertThat(timeAtSouth(3)).isBetween(before, after);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSlowClockDatesNoChangeOfOthers(boolean wasAlwaysSlow) {
        cluster.host("south").skewClock(wasAlwaysSlow ? -YEAR_MS : 0);
        startAndAgree();
        cluster.host("south").skewClock(-YEAR_MS);
        Instant before = now();
        enter("north", 2);

        assertThat(timeAtSouth(2)).isBetween(before, now());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norOneThatIsSetBackByLessThanAQuietSpell(boolean isRestarted) {
        startAndAgree();
        cluster.runFor(Duration.ofMinutes(10).toMillis());
        cluster.host("south").skewClock(-Duration.ofMinutes(5).toMillis());
        if (isRestarted) {
            cluster.host("south").kill();
            cluster.host("south").start();
        }
        Instant before = now();
        enter("north", 2);

        assertThat(timeAtSouth(2)).isBetween(before, now());
    }

    @Test
    void norOneThatHasLeaptLessFarThanTheOthers() {
        startAndAgree();
        cluster.host("north").skewClock(Duration.ofHours(12).toMillis());
        cluster.host("south").skewClock(Duration.ofHours(11).toMillis());
        Instant before = now().plus(Duration.ofHours(12));
        enter("north", 2);

        assertThat(timeAtSouth(2)).isAfterOrEqualTo(before);
    }

    @Test
    void aPeerWhoseOwnClockWasAheadDatesLaterEditsRightly() {
        cluster.host("south").skewClock(YEAR_MS);
        cluster.startAll();
        enter("south", 1);
        cluster.host("south").skewClock(0);
        enter("south", 2);

        assertThat(timeAtSouth(2)).isBefore(now());
    }

    @Test
    void soDoesOneThatHadShownNoChangeSinceItsStart() {
        cluster.host("north").skewClock(YEAR_MS);
        cluster.startAll();
        cluster.runUntilQuiet();
        enter("north", 1);
        enter("west", 2);
        enter("south", 3);

        assertThat(timesAtSouth(null, now())).hasSize(3);
    }

    private void startAndAgree() {
        cluster.startAll();
        cluster.runUntilQuiet();
        enter("north", 1);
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
        return timesAtSouth(List.of(new Value.Int(id)), Instant.MAX).getFirst();
    }

    private List<Instant> timesAtSouth(@Nullable List<Value> key, Instant until) {
        HistoryQuery question =
                new HistoryQuery(Networks.table(network, "south", "exam"), key, null, Instant.EPOCH, until, null);
        return Streams.stream(cluster.host("south").engine().history(question).orElseThrow())
                .flatMap(List::stream)
                .map(HistoryQuery.Entry::time)
                .toList();
    }
}
