package org.crosswalk.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.crosswalk.core.store.Batch;
import org.crosswalk.lab.sim.MemoryStore;
import org.junit.jupiter.api.Test;

class LeftoversTest {
    private final Batch batch = new Batch(new MemoryStore());
    private final Leftovers leftovers = new Leftovers(batch, 3, true);

    @Test
    void itGivesNoMoreThanItHasAndNothingOfTheOtherSign() {
        leftovers.add(Map.of(1L, 2, -2L, -3));

        assertThat(leftovers.take(1, -1)).isZero();
        assertThat(leftovers.take(1, 5)).isEqualTo(2);
        assertThat(leftovers.take(-2, -1)).isEqualTo(-1);
        assertThat(leftovers.take(9, 1)).isZero();
        assertThat(leftovers.takePage()).isEqualTo(Map.of(-2L, -2));
        assertThat(leftovers.isEmpty()).isTrue();
    }

    @Test
    void itOutlastsARestartAndKeepsLinksAndSidesApart() {
        for (long hash = 0; hash <= Leftovers.PAGE; hash++) {
            leftovers.add(Map.of(hash, 1));
        }
        new Leftovers(batch, 3, false).clear();
        new Leftovers(batch, 4, true).clear();

        Leftovers reopened = new Leftovers(batch, 3, true);
        assertThat(reopened.takePage()).hasSize(Leftovers.PAGE);
        assertThat(reopened.takePage()).hasSize(1);
        assertThat(reopened.takePage()).isEmpty();
    }
}
