package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.crosswalk.lab.sequential.Log;
import org.crosswalk.lab.sim.MemoryStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A transaction counts as kept only while a neighbour has it on its present disk, and whoever has it gives it back. */
class KeepersTest {
    @Test
    void aFormerNeighbourGivesTheLogBack() {
        Exams net = new Exams("north>south west>north");
        net.host("west").kill();
        net.enter("north", "room", 3);
        net.enter("north", "exam", 2);
        net.cluster.runUntilQuiet();
        net.host("north").wipe();
        net.host("south").kill();
        net.redefine("west>north");
        net.start("north", "west");

        net.redefine("north>south west>north");
        net.start("south");

        assertThat(net.count("north", "room")).isEqualTo(3);
        assertThat(net.count("north", "exam")).isEqualTo(2);
        assertThat(net.count("south", "exam")).isEqualTo(2);
    }

    @Test
    void aReleasedNeighbourWithNothingNewCostsNoSecondRecovery() {
        Exams net = new Exams("north>south west>north");
        net.enter("north", "exam", 2);
        net.cluster.runUntilQuiet();
        net.redefine("west>north");
        net.host("south").kill();
        net.host("north").release("south");
        net.wipe("north");
        assertThat(net.count("north", "exam")).isEqualTo(2);
        long series = net.host("north").engine().stepSeries();

        net.start("south");
        net.redefine("north>south west>north");

        assertThat(net.host("north").engine().stepSeries()).isEqualTo(series);
        assertThat(net.count("south", "exam")).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"west>north, 0", "north>south west>north, 3"})
    void aReleasedNeighbourThatHasMissedThePartingEndsWithTheRightRows(String finalArrows, int exams) {
        Exams net = new Exams("north>south west>north");
        net.enter("north", "exam", 2);
        net.cluster.runUntilQuiet();
        net.host("south").kill();
        net.redefine("west>north");
        net.host("north").release("south");
        net.wipe("north");
        net.enter("north", "exam", 1);
        assertThat(net.count("north", "exam")).isEqualTo(3);

        net.redefine(finalArrows);
        net.start("south");

        assertThat(net.count("north", "exam")).isEqualTo(3);
        assertThat(net.count("south", "exam")).isEqualTo(exams);
        assertThat(net.cluster.hosts()).allMatch(host -> host.engine().status().held() == 0);
    }

    @Test
    void aNeighbourThatHasRecoveredUnseenIsSentTheLogAgain() {
        Exams net = new Exams("field>north north>south");
        net.enter("field", "exam", 3);
        net.cluster.runUntilQuiet();
        net.host("field").kill();
        net.redefine("north>south");
        net.wipe("north");
        net.redefine("field>north north>south");
        net.start("field");
        assertThat(net.onOneDisk("field")).isZero();

        net.wipe("field");

        assertThat(net.count("field", "exam")).isEqualTo(3);
        assertThat(net.count("south", "exam")).isEqualTo(3);
    }

    @Test
    void aBackupDoesNotVouchForANeighbourThatHasLostItsDiskSince() {
        Exams net = new Exams("north>south east>north");
        net.host("east").kill();
        net.enter("north", "room", 4);
        net.cluster.runUntilQuiet();
        MemoryStore backup = net.backUp("north");
        net.host("south").wipe();
        for (int times = 0; times < 2; times++) {
            net.host("north").restore(backup);
            net.start("north", "south");
        }
        net.start("east");
        assertThat(net.onOneDisk("north")).isZero();

        net.wipe("north");

        assertThat(net.count("north", "room")).isEqualTo(4);
    }

    @Test
    void peersThatRecoverTogetherGetEachOthersLogsAgain() {
        Exams net = new Exams("north>east north>west");
        net.enter("north", "exam", 2);
        net.cluster.runUntilQuiet();
        net.host("west").kill();
        net.wipe("north", "east");
        net.start("west");

        net.wipe("north", "west");

        assertThat(net.cluster.hosts()).allMatch(host -> net.count(host.name(), "exam") == 2);
    }

    @Test
    void newEditsCountOnTopOfThoseThatANeighbourHasLost() {
        Exams net = new Exams("north>south");
        net.enter("north", "exam", 5);
        net.cluster.runUntilQuiet();
        net.host("south").wipe();
        net.host("south").start();
        assertThat(net.cluster.runUntil(() -> net.onOneDisk("north") == 5, 10_000))
                .isTrue();
        net.host("south").kill();

        net.enter("north", "exam", 3);

        assertThat(net.onOneDisk("north")).isEqualTo(8);
    }

    @Test
    void whatARevokedNeighbourKeptIsLeftWithAnother() {
        Exams net = new Exams("north>field south>north");
        net.host("north").engine().noteKeys(0, _ -> 7);
        net.host("south").kill();
        net.enter("north", "exam", 3);
        net.cluster.runUntilQuiet();
        net.host("field").kill();

        net.host("north").engine().noteKeys(1, peer -> peer.equals("field") ? 0 : 7);
        net.enter("north", "room", 1);
        assertThat(net.onOneDisk("north")).isEqualTo(4);
        net.start("south");
        net.host("north").wipe();
        net.redefine("south>north");
        net.host("north").release("field");
        net.start("north");

        assertThat(net.count("north", "exam")).isEqualTo(3);
    }

    @Test
    void aLogWhoseTwoKeepersAreGoneIsCountedAndGoesToLaterNeighbours() {
        Exams net = new Exams("north>a north>b north>c north>d");
        net.host("c").kill();
        net.host("d").kill();
        net.enter("north", "room", 5);
        net.cluster.runUntilQuiet();

        net.retire("north>c north>d", "a", "b");
        assertThat(net.onOneDisk("north"))
                .isEqualTo(Log.on(net.host("north").disk()).size());
        net.start("c", "d");
        assertThat(net.onOneDisk("north")).isZero();
        net.wipe("north", "c");

        assertThat(net.count("north", "room")).isEqualTo(5);
    }

    @ParameterizedTest
    @CsvSource({"hub>east, north>hub hub>west", "north>east, north>hub north>west", "north>east, north>hub hub>west"})
    void theCopyOfARetiredKeeperIsMadeAgain(String going, String staying) {
        Exams net = new Exams(going + " " + staying);
        net.host("west").kill();
        net.enter("north", "room", 5);
        net.cluster.runUntilQuiet();
        net.start("west");

        net.retire(staying, "east");
        net.wipe("north", "hub");

        assertThat(net.count("north", "room")).isEqualTo(5);
    }

    @Test
    void aRestoredPeersEditsAreDepositedWhileItsRecoveryWaits() {
        Exams net = new Exams("north>south north>laptop");
        MemoryStore backup = net.backUp("north");
        net.host("south").kill();
        net.host("laptop").kill();
        net.host("north").restore(backup);
        net.start("north");
        net.enter("north", "room", 5);

        net.host("south").start();
        net.cluster.runUntil(() -> net.onOneDisk("north") == 0, 10_000);
        assertThat(net.host("north").engine().status().state()).isEqualTo("recovering");
        net.wipe("north");
        net.start("laptop");

        assertThat(net.count("north", "room")).isEqualTo(5);
    }

    @Test
    void aLaptopWithManyRowsNeedOnlyComeOnlineOnce() {
        Exams net = new Exams("laptop>north north>south");
        net.enter("laptop", "exam", 6_000);
        net.cluster.runUntilQuiet();
        net.host("south").kill();
        net.host("north").wipe();
        net.host("north").start();
        net.cluster.runFor(30_000);

        net.host("laptop").kill();
        net.start("south");

        assertThat(net.host("north").engine().status().waitingFor()).isEmpty();
    }

    @Test
    void suchALaptopIsNamedUntilItHasSentAll() {
        Exams net = new Exams("laptop>north north>south");
        net.enter("laptop", "exam", 6_000);
        net.cluster.runUntilQuiet();
        net.host("south").kill();
        net.host("north").wipe();
        net.host("north").start();
        assertThat(net.cluster.runUntil(
                        () -> net.host("north").engine().status().waitingFor().equals(List.of("south")), 60_000))
                .isTrue();
        net.host("laptop").kill();

        net.start("south");
        assertThat(net.count("north", "exam")).isEqualTo(6_000);

        net.start("laptop");
        net.enter("laptop", "exam", 1);
        net.cluster.runUntilQuiet();
        assertThat(net.count("south", "exam")).isEqualTo(6_001);
    }
}
