package org.crosswalk.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.crosswalk.lab.simulation.script.Case;
import org.crosswalk.lab.simulation.script.Menu;
import org.junit.jupiter.api.Test;

class LostDiskSeedsTest {
    /** In each, a disk is lost with a delete on its way, and the repair then gets stuck further on. */
    @Test
    void aDeleteThatWasLostWithADiskShowsWithItsTransaction() {
        requirePasses(2_087_242, 3_008_317, 3_056_359, 3_100_509, 5_025_965);
    }

    /** In each, the clock has gone back, and the old copy's first edit is taken back once. */
    @Test
    void anOldCopyGivesNoIdTwice() {
        requirePasses(4_001_341, 4_016_413);
    }

    /** In each, the lost disk had acknowledged the end of a derivation, but not yet the derivation. */
    @Test
    void aMessageThatWasTakenBackDoesNotComeAgain() {
        requirePasses(5_064_367, 5_072_434);
    }

    private static void requirePasses(long... seeds) {
        for (long seed : seeds) {
            Case drawn = Case.drawn(seed, Menu.without().unstaged());
            Verdict verdict = Trial.play(drawn, drawn.blueprint().read(), WorkLimit.AMPLE);
            assertThat(verdict.kind()).as(verdict::describe).isEmpty();
        }
    }
}
