package org.crosswalk.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class VirtualFaultsTest {
    @Test
    void everyPromiseHoldsUnderASteadyLoad() {
        Trial first = new Trial(new Ring(5), 40, 4, Harm.PLAIN, 2, 12_000, 1);

        assertThat(VirtualFaults.complaints(first, 8, Checker.all(10_000))).isEmpty();
    }
}
