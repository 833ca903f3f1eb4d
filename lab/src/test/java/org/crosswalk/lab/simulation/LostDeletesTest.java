package org.crosswalk.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.crosswalk.lab.simulation.script.Menu;
import org.junit.jupiter.api.Test;

class LostDeletesTest {
    /** In each, a disk is lost with a delete on its way, and the repair then gets stuck further on. */
    @Test
    void aDeleteThatWasLostWithADiskShowsWithItsTransaction() {
        for (long seed : new long[] {2_087_242, 3_008_317, 3_056_359, 3_100_509}) {
            Verdict verdict = Trial.play(seed, Menu.without());
            assertThat(verdict.kind()).as(verdict::describe).isEmpty();
        }
    }
}
