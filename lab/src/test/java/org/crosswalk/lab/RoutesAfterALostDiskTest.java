package org.crosswalk.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** In these networks a value comes by two routes of one length, whose copies a recovery gets in another order. */
class RoutesAfterALostDiskTest {
    @ParameterizedTest
    @ValueSource(ints = {2362, 3708, 3985})
    void whyNamesTheSameRouteAsBefore(int seed) {
        String arguments = "serial --only " + seed + " --edits 60 --changes 6 --then LOST_DISK";

        assertThat(new CommandLine(new Main()).execute(arguments.split(" "))).isZero();
    }
}
