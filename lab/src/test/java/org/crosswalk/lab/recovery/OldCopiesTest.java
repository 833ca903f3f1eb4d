package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.value.Value;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What lost disks and old copies still cost. */
class OldCopiesTest {

    @Test
    @ExpectedToFail("a restored peer takes edits before it has the ids of the lost requests back")
    void aRestoredPeerDoesNotCommitARequestAgain() {
        Exams net = new Exams("north>south");
        List<Edit> edits = List.of(new Edit.Insert(net.table("north", "room"), Map.of(0, new Value.Int(1))));
        MemoryStore backup = net.backUp("north");
        Outcome first = net.cluster.commit("north", "sheet-17", edits);
        net.cluster.runUntilQuiet();
        net.host("south").kill();
        net.host("north").restore(backup);
        net.start("north");

        assertThat(net.cluster.commit("north", "sheet-17", edits))
                .matches(answer -> answer.equals(first) || answer instanceof Outcome.Unavailable);
    }

    @Test
    @ExpectedToFail("only a neighbour that has seen a later state can tell a snapshot from the disk itself")
    void aSnapshotDoesNotPassForTheStateThatItReplaces() {
        Exams net = new Exams("north>south");
        MemoryStore snapshot = net.host("north").disk().copy();
        net.enter("north", "exam", 1);
        net.cluster.runUntilQuiet();
        long series = net.host("north").engine().streamSeries();
        net.host("south").kill();

        net.host("north").restore(snapshot);
        net.start("north");

        assertThat(net.host("north").engine().streamSeries()).isNotEqualTo(series);
    }

    @Test
    @ExpectedToFail("a recovery lists only the end of its log, so an older lost delete is not found")
    void aLostDeleteIsLiftedHoweverManyLaterTransactionsHaveSurvived() {
        Exams net = new Exams("north>relay relay>south east>north");
        net.enter("north", "exam", 1);
        net.cluster.runUntilQuiet();
        net.host("east").kill();
        MemoryStore relay = net.backUp("relay");
        net.cluster.commit(
                "north", null, List.of(new Edit.Delete(net.table("north", "exam"), List.of(new Value.Int(1)))));
        net.cluster.runUntilQuiet();
        net.host("relay").kill();
        net.start("east");
        net.enter("north", "room", 2_001);
        net.cluster.runUntilQuiet();

        net.dropDeposits("north", "south");
        net.host("relay").restore(relay);
        net.host("north").wipe();
        net.start("north", "relay");

        assertThat(net.count("south", "exam")).isEqualTo(net.count("north", "exam"));
    }
}
