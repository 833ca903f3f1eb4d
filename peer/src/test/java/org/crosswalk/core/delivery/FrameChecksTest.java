package org.crosswalk.core.delivery;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Packing;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.host.process.TestNetwork;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FrameChecksTest {
    private final Link south = new Link("south", 1, 0, false, false, Tau.NONE, null);
    private Plan plan;

    @BeforeEach
    void define(@TempDir Path folder) throws Exception {
        Network network = new TestNetwork(folder)
                .campus("north")
                .campus("south")
                .students("north", "south")
                .read();
        plan = new Plan(network, "north", new byte[32], new byte[32]);
    }

    @Test
    void aNeighbourGivesNoRowAsAPlaceholderParent() {
        byte[] body = withoutAMapping(List.of(new Value.Int(plan.rel("student").index), Value.NULL), new Value.Int(7));
        assertThatThrownBy(() -> new FrameChecks(plan, new NoticeReader()).message(south, body))
                .hasMessageContaining("no mapping gives");
    }

    @Test
    void oneThatSendsNoRowsSpeaksOfNoPlaceholder() {
        byte[] body = withoutAMapping(List.of(), new Value.Placeholder(1, 1));
        assertThatThrownBy(() -> new FrameChecks(plan, new NoticeReader()).message(south, body))
                .isInstanceOf(IllegalArgumentException.class);
    }

    private byte[] withoutAMapping(List<Value> subject, Value key) {
        Tau wave = Tau.stamp(Tau.clockAt(1), south.peer);
        Packing packing = new Packing(wave);
        Encoder change = new Encoder().tau(wave, wave).octet(State.START).number(Plan.SCOUT);
        packing.write(change, subject);
        packing.write(change, List.of(key));
        packing.write(change.flag(false), Claim.NOTHING);
        List<Change> changes =
                List.of(Change.read(new Decoder(change.signed(1).number(0).toBytes()), wave));
        return new Message(0, wave, Tau.NONE, List.of(), changes).encode();
    }

    @Test
    void oneMessageMayBeLargerThanTheWindowButNotManyTogether() {
        FrameChecks checks = new FrameChecks(plan, new NoticeReader());
        byte[] large = new byte[5 << 20];
        south.inbox.add(new Link.Incoming(1, 0, large));
        checks.inbox(south);
        south.inbox.add(new Link.Incoming(2, 0, large));
        assertThatThrownBy(() -> checks.inbox(south)).hasMessageContaining("window");
    }
}
