package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.crosswalk.lab.sim.MemoryStore;
import org.junit.jupiter.api.Test;

/** A peer is not ready with less than it has acknowledged, unless it says so. North's room is sent nowhere, so south alone keeps it. */
class ReportedLossesTest {
    private final Exams net = new Exams("north>south");
    private final MemoryStore backupOfSouth = net.backUp("south");

    ReportedLossesTest() {
        net.enter("north", "room", 1);
        net.cluster.runUntilQuiet();
    }

    @Test
    void whenItsKeeperLosesItsDiskAtTheSameTime() {
        net.wipe("north", "south");

        assertThat(net.count("north", "room")).isZero();
        assertThat(lostWith("north")).containsExactly("south");

        net.host("north").kill();
        net.start("north");
        assertThat(lostWith("north")).containsExactly("south");

        net.host("north").kill();
        net.host("north").skewClock(Duration.ofDays(31).toMillis());
        net.start("north");
        assertThat(lostWith("north")).isEmpty();
    }

    @Test
    void whenItsKeeperGoesBackToABackup() {
        net.host("south").restore(backupOfSouth);
        net.wipe("north");
        net.start("south");

        assertThat(lostWith("north")).containsExactly("south");
    }

    @Test
    void butNotWhenTheDisksAreLostOneAfterTheOther() {
        for (String peer : List.of("south", "north", "south", "north")) {
            net.wipe(peer);

            assertThat(lostWith(peer)).isEmpty();
        }
        assertThat(net.count("north", "room")).isEqualTo(1);
    }

    private List<String> lostWith(String peer) {
        return net.host(peer).engine().status().lostWith();
    }
}
