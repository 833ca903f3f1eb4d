package org.crosswalk.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class VirtualFaultsTest {
    @Test
    void everyPromiseHoldsUnderASteadyLoad() {
        Trial first = new Trial(new Ring(5), 40, 4, Harm.PLAIN, 2, 12_000, 1);
        assertThat(VirtualFaults.complaints(first, 8, Checker.all(10_000))).isEmpty();
    }

    /** {@link TrialTest} plays this on real processes, where a busy machine may make anything late. */
    @Test
    void theTrialOfRealProcessesKeepsTheTenSeconds() {
        assertThat(VirtualFaults.complaints(TrialTest.TRIAL, 1, Checker.all(10_000)))
                .isEmpty();
    }

    @Test
    void reportCardsStayWholeWhilePeersStayAway() {
        Trial first = new Trial(new Ring(5, false, true), 30, 1, Harm.PLAIN, 2, 25_000, 1);
        assertThat(VirtualFaults.complaints(
                        first, 3, List.of(new ReportCardsAreWhole(), new WaitsNameAbsentPeers(10_000))))
                .isEmpty();
    }

    @Test
    void theTenSecondsHoldWithLostDisksToo() {
        Trial first = new Trial(new Ring(5), 20, 3, List.of(Harm.values()), 2, 12_000, 1);

        assertThat(VirtualFaults.complaints(first, 4, Checker.all(10_000))).isEmpty();
    }
}
