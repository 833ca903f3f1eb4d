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
}
