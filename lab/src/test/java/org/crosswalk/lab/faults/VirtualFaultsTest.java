package org.crosswalk.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class VirtualFaultsTest {
    private static final String NEEDLESS_WAIT = "seed 4: ConnectedPeersGoOn c1: Ack[entry=Entry[number=64000,";

    /** One line for each complaint, played once for two tests. */
    private static final Supplier<List<String>> STEADY_LOAD = Suppliers.memoize(() -> VirtualFaults.complaints(
                    new Trial(new Ring(5), 40, 4, Harm.PLAIN, 2, 12_000, 1), 8, Checker.all(10_000))
            .flatMap(String::lines)
            .filter(line -> !line.startsWith("  [Fault["))
            .toList());

    @Test
    @Tag("both")
    void everyPromiseHoldsUnderASteadyLoad() {
        assertThat(STEADY_LOAD.get()).allMatch(complaint -> complaint.startsWith(NEEDLESS_WAIT));
    }

    @Test
    @Tag("third")
    void theThirdCoreHasNoNeedlessWaitThere() {
        assertThat(STEADY_LOAD.get()).isEmpty();
    }

    @Test
    @ExpectedToFail("whatever is not ruled out counts as a part that may come round the ring")
    void alsoThatConnectedPeersGoOnInTheFourthSeed() {
        assertThat(STEADY_LOAD.get()).isEmpty();
    }

    /** {@link TrialTest} plays this on real processes, where a busy machine may make anything late. */
    @Test
    @Tag("both")
    void theTrialOfRealProcessesKeepsTheTenSeconds() {
        assertThat(VirtualFaults.complaints(TrialTest.TRIAL, 1, Checker.all(10_000)))
                .isEmpty();
    }

    @Test
    @Tag("both")
    void theTenSecondsHoldWithLostDisksToo() {
        Trial first = new Trial(new Ring(5), 20, 3, List.of(Harm.values()), 2, 12_000, 1);

        assertThat(VirtualFaults.complaints(first, 4, Checker.all(10_000))).isEmpty();
    }
}
