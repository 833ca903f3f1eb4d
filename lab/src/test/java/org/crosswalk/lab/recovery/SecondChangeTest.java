package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A further change, which does not concern a link, comes at any moment while that link follows the first. */
class SecondChangeTest {
    private static final String REST = " west>north";

    @Test
    void theRowsThatTheFirstTakesBackStillGo() {
        for (int ms = 0; ms < 1_500; ms += 5) {
            Exams net = new Exams("north>south" + REST);
            net.enter("north", "exam", 2);
            net.cluster.runUntilQuiet();
            net.define("north>south?i=2" + REST);
            net.cluster.runFor(ms);
            net.cluster.setCut("north", "south", true);
            net.cluster.runFor(100);
            net.redefine("north>south?i=2");

            net.cluster.setCut("north", "south", false);
            net.cluster.runUntilQuiet();

            assertThat(net.count("south", "exam"))
                    .as("with the line cut after %d ms", ms)
                    .isEqualTo(1);
        }
    }
}
