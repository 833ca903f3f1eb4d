package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Receipt;
import org.crosswalk.model.api.TransactionId;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A transaction that travels in a repair is shown or listed before a later one of its origin, like any other. */
class TransactionsInRepairsTest {
    /** Only exams with negative ids take a way that has {@code ?i<0}. */
    private static final int SHORT_WAY = -1;

    @Test
    void itStaysListedWhileASecondRepairThatItHasGoneIntoIsStuck() {
        Exams net = new Exams("north>a?0<i a>b b>c c>south north>south?i<0");
        net.host("a").wipe();
        net.host("c").wipe();
        cut(net, "b", "c", true);
        net.start("c");
        cut(net, "c", "south", true);
        String first = enter(net, "north", 1);
        net.start("a");
        cut(net, "b", "c", false);
        enter(net, "north", SHORT_WAY);

        assertThat(net.count("south", "exam")).isEqualTo(1);
        assertThat(held(net, "south")).containsExactly(first);
        cut(net, "c", "south", false);
        requireAllAt(net, "south", 2);
    }

    @Test
    void aNeighbourThatLeavesBeforeItsLastAnswerHoldsNoOtherUp() {
        Exams net = new Exams("north>relay relay>south relay>west");
        net.host("relay").wipe();
        enter(net, "north", 1);
        net.host("relay").start();
        assertThat(net.cluster.runUntil(() -> !net.host("relay").core().isRecovering(), Cluster.QUIET_MS))
                .isTrue();
        net.host("west").kill();

        enter(net, "north", 2);

        requireAllAt(net, "south", 2);
        net.start("west");
        requireAllAt(net, "west", 2);
    }

    /** The exam had passed north, whose repair then waits for it. The answer cannot get back there. */
    @Test
    void aWaitEndsWithItsCauseAlthoughTheWayToTheRepairsOriginIsCut() {
        Exams net = new Exams("north>a a>b b>south");
        cut(net, "b", "south", true);
        net.enter("north", "exam", 1);
        net.cluster.runFor(500);
        net.wipe("north");
        cut(net, "a", "b", true);

        cut(net, "b", "south", false);

        requireAllAt(net, "south", 1);
    }

    @Test
    void whatHasGoneIntoAStuckRepairShowsAlthoughItsOriginIsAway() {
        Exams net = new Exams("north>a a>south south>west");
        enter(net, "north", 1);
        String slip = enter(net, "north", 2);
        net.host("south").wipe();
        net.cluster.commit("north", null, List.of(new Edit.Undo(slip, null, List.of())));
        net.cluster.runUntilQuiet();
        net.host("north").kill();
        net.host("south").start();
        assertThat(net.cluster.runUntil(() -> !net.host("south").core().isRecovering(), Cluster.QUIET_MS))
                .isTrue();
        net.host("west").kill();

        net.cluster.runFor(10_000);

        requireAllAt(net, "south", 1);
        net.start("west");
        requireAllAt(net, "west", 1);
    }

    @Test
    void repairsThatHaveGoneIntoEachOtherEnd() {
        Exams net = new Exams("north>a a>b b>c c>south south>c c>b b>a a>north");
        List.of("a", "b", "c").forEach(peer -> net.host(peer).wipe());
        enter(net, "north", 1);
        enter(net, "south", 2);
        net.start("a", "b", "c");

        requireAllAt(net, "north", 2);
        requireAllAt(net, "south", 2);
    }

    @Test
    void anEditOfARestoredPeerIsListedWhileItsRepairIsStuck() {
        Exams net = new Exams("north>a?0<i a>south north>south?i<0");
        cut(net, "a", "south", true);
        net.host("north").setOffline(true);
        net.cluster.runUntilQuiet();
        net.host("north").restore(net.backUp("north"));
        net.start("north");
        String first = enter(net, "north", 1);
        net.host("north").setOffline(false);
        net.cluster.runUntilQuiet();
        enter(net, "north", SHORT_WAY);

        assertThat(net.count("south", "exam")).isEqualTo(1);
        assertThat(held(net, "south")).containsExactly(first);
        cut(net, "a", "south", false);
        requireAllAt(net, "south", 2);
    }

    @Test
    void aLaptopIsNotUnaffectedByWhatItsCampusHadQueuedOnTheLostDisk() {
        Exams net = new Exams("north>laptop north>south north>west");
        net.host("west").kill();
        cut(net, "north", "laptop", true);
        TransactionId id = TransactionId.parse(enter(net, "north", 1)).orElseThrow();
        net.wipe("north");
        cut(net, "north", "laptop", false);

        var search = net.host("laptop").engine().receipt(id, List.of(id));
        while (search.advance()) {}
        assertThat(search.result().map(Receipt::state)).contains(Receipt.State.NOT_YET);
        net.start("west");
        requireAllAt(net, "laptop", 1);
    }

    @Test
    void aLaptopsEditsGoOnWhileTheRepairOfItsCampusIsStuck() {
        Exams net = new Exams("laptop>north north>south south>west");
        net.host("west").kill();
        net.host("north").wipe();
        enter(net, "laptop", 1);
        net.start("north");
        enter(net, "laptop", 2);

        assertThat(net.host("south").read().rows("exam")).containsKey(List.of(new Value.Int(2)));
        net.start("west");
        requireAllAt(net, "west", 2);
    }

    /** South has shown the exam by the direct way, and the relay's repair brings it once more. */
    private static Exams loseSouthsDiskAmidAnAbsentPeersRepair() {
        Exams net = new Exams("north>south north>relay relay>east east>south");
        net.host("relay").wipe();
        enter(net, "north", 1);
        net.host("relay").start();
        net.cluster.runUntil(() -> !net.host("east").core().images().isEmpty(), Cluster.QUIET_MS);
        net.host("relay").kill();
        net.cluster.runUntilQuiet();
        net.host("south").wipe();
        net.host("south").start();
        net.cluster.runFor(30_000);
        return net;
    }

    @Test
    void aRecoveredPeerServesNoReadWithoutWhatItHadShown() {
        Exams net = loseSouthsDiskAmidAnAbsentPeersRepair();

        assertThat(net.host("south").engine().status())
                .satisfiesAnyOf(
                        status -> assertThat(status.waitingFor()).containsExactly("relay"),
                        _ -> requireAllAt(net, "south", 1));
        net.start("relay");
        assertThat(net.host("south").engine().status().state()).isEqualTo("ready");
        requireAllAt(net, "south", 1);
    }

    @Test
    @ExpectedToFail("what a repair repeats waits until that repair is sealed")
    void aRecoveredPeerAnswersAlthoughAnAbsentPeersRepairRepeatsWhatItHadShown() {
        Exams net = loseSouthsDiskAmidAnAbsentPeersRepair();

        assertThat(net.host("south").engine().status().state()).isEqualTo("ready");
        assertThat(net.count("south", "exam")).isEqualTo(1);
    }

    @Test
    void aLaptopsLastTransactionsThatSendNothingAreNotListedAfterItsCampussRecovery() {
        Exams net = new Exams("laptop>north north>south south>north");
        net.enter("laptop", "exam", 1);
        net.enter("laptop", "room", 3);
        net.cluster.runUntilQuiet();

        net.wipe("north");

        assertThat(net.cluster.hosts())
                .allMatch(host -> host.engine().held(null, 10).isEmpty());
    }

    /** The old key and the new one are so far apart that they come in different messages. */
    @Test
    void aRenameThatTravelsInARepairShowsInOneStep() {
        Exams net = new Exams("north>relay relay>south");
        int rows = 1_000;
        net.cluster.commit(
                "north",
                null,
                IntStream.rangeClosed(1, rows)
                        .<Edit>mapToObj(id -> new Edit.Insert(net.table("north", "exam"), Map.of(0, new Value.Int(id))))
                        .toList());
        net.cluster.runUntilQuiet();
        net.host("relay").wipe();
        net.cluster.commit(
                "north",
                null,
                List.of(new Edit.Update(
                        net.table("north", "exam"), List.of(new Value.Int(1)), Map.of(0, new Value.Int(rows + 1)))));
        net.cluster.runUntilQuiet();
        long lastStep = net.host("south").engine().lastStep();
        net.start("relay");

        requireAllAt(net, "south", rows);
        assertThat(net.host("south").engine().lastStep()).isEqualTo(lastStep + 1);
    }

    private static String enter(Exams net, String peer, int id) {
        Outcome outcome = net.cluster.commit(
                peer, null, List.of(new Edit.Insert(net.table(peer, "exam"), Map.of(0, new Value.Int(id)))));
        net.cluster.runUntilQuiet();
        return ((Outcome.Committed) outcome).transaction();
    }

    private static void cut(Exams net, String one, String other, boolean isCut) {
        net.cluster.setCut(one, other, isCut);
        net.cluster.setCut(other, one, isCut);
        net.cluster.runUntilQuiet();
    }

    private static List<String> held(Exams net, String peer) {
        return net.host(peer).engine().held(null, 10).stream()
                .map(Hold::transaction)
                .toList();
    }

    private static void requireAllAt(Exams net, String peer, int exams) {
        assertThat(net.count(peer, "exam")).isEqualTo(exams);
        assertThat(held(net, peer)).isEmpty();
    }
}
