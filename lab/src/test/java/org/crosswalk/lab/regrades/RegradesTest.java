package org.crosswalk.lab.regrades;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RegradesTest {
    @Test
    void anEditEndsOnlyWhatItShouldAndAnUndoneOneLeavesNoTrace() {
        assertThat(RegradesCommand.faults(0, 200)).isEmpty();
    }
}
