package org.crosswalk.core.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.store.Batch;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.model.value.Tau;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TallyTest {
    private static final long ID = 7;

    private final Batch batch = new Batch(new MemoryStore());

    /** 400 differences make a tree of several levels, and the count stays near zero, so that it crosses often. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void findsWhatARunningSumFinds(int seed) {
        Random random = new Random(seed);
        NavigableMap<Tau, Long> differences = new TreeMap<>();
        for (int added = 1; added <= 400; added++) {
            int clock = 1 + random.nextInt(2_000);
            long more = clock / 4 % 2 == 0 ? 1 : -1;
            new Tally(batch, ID).add(Tau.stamp(clock, 0), Tau.NONE, more);
            differences.merge(Tau.stamp(clock, 0), more, Long::sum);
            Tau from = Tau.stamp(random.nextInt(2_000), 0);
            assertThat(new Tally(batch, ID).crossings(from, 1, Tau.NEVER)).isEqualTo(crossings(differences, from));
        }
        assertThat(new Tally(batch, ID).total())
                .isEqualTo(
                        differences.values().stream().mapToLong(Long::longValue).sum());
    }

    @Test
    void theLatestDifferenceAloneSaysWhatIsNew() {
        Random random = new Random(1);
        NavigableMap<Tau, Long> differences = new TreeMap<>();
        for (int clock = 1; clock <= 1_000; clock++) {
            Tau tau = Tau.stamp(clock, 0);
            long more = random.nextBoolean() ? 1 : -1;
            Tally tally = new Tally(batch, ID);
            assertThat(tally.isLatest(tau, Tau.NONE)).isTrue();
            tally.add(tau, Tau.NONE, more);
            differences.put(tau, more);
            assertThat(tally.isLatest(tau, Tau.NONE)).isFalse();
            assertThat(tally.lastCrossing(Tau.NEVER)).isEqualTo(crossings(differences, tau));
        }
    }

    @Test
    void aRowHearsOnlyOfTheFirstFewMembers() {
        Tally tally = new Tally(batch, ID);
        for (int member = 1; member <= 100; member++) {
            tally.add(Tau.stamp(member, 0), Tau.stamp(member, 0), 1);
        }
        assertThat(tally.crossings(Tau.NONE, State.MOST_MEMBERS, Tau.NEVER)).hasSize(State.MOST_MEMBERS);
        assertThat(tally.crossings(Tau.NONE, State.MOST_MEMBERS, Tau.stamp(90, 0)))
                .as("and of all that follow a delete of the row")
                .hasSize(State.MOST_MEMBERS + 10);
        assertThat(tally.all()).hasSize(100);
    }

    private static Set<Tally.Crossing> crossings(NavigableMap<Tau, Long> differences, Tau from) {
        Set<Tally.Crossing> found = new HashSet<>();
        long count = 0;
        for (Map.Entry<Tau, Long> each : differences.entrySet()) {
            long next = count + each.getValue();
            if (each.getKey().isAtLeast(from) && (count > 0) != (next > 0)) {
                found.add(new Tally.Crossing(each.getKey(), Tau.NONE, next > 0 ? State.START : State.END));
            }
            count = next;
        }
        return found;
    }
}
