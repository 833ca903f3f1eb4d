package org.crosswalk.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.LongStream;
import org.crosswalk.lab.simulation.script.Feature;
import org.crosswalk.lab.simulation.script.Menu;
import org.junit.jupiter.api.Test;

class RedefinitionsTest {
    @Test
    void transactionsStayWholeAndInOrderAcrossChangesOfDefinition() {
        Menu menu = new Menu(
                Set.of(
                        Feature.CYCLES,
                        Feature.CONCURRENCY,
                        Feature.CUTS,
                        Feature.OFFLINE,
                        Feature.LAPTOPS,
                        Feature.CRASHES),
                Set.of(Feature.MARKS, Feature.REDEFINITIONS));
        assertThat(LongStream.range(0, 80)
                        .parallel()
                        .mapToObj(seed -> Trial.play(seed, menu))
                        .filter(verdict -> verdict.failure() != null)
                        .map(Verdict::describe))
                .isEmpty();
    }
}
