package org.crosswalk.host.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A peer is paused for as long as its engine takes to open under a new definition. */
@Timeout(120)
class PausedPeerTest {
    @Test
    void itAnswersQueriesMeanwhile(@TempDir Path folder) throws Exception {
        Path net = folder.resolve("network");
        Network network = new TestNetwork(net).campus("north").read();
        try (RunningPeer peer = RunningPeer.start(net, network, "north", folder.resolve("data"))) {
            PeerClient client = PeerClient.of(net, network.peer("north"));
            client.commit(TestNetwork.insertStudents(1, 3));
            assertThat(students(client)).isEqualTo(3);

            peer.pause();
            assertThat(students(client)).isEqualTo(3);

            peer.resume(network);
            client.commit(TestNetwork.insertStudents(4, 1));
            assertThat(students(client)).isEqualTo(4);
        }
    }

    private static int students(PeerClient client) throws IOException {
        return client.query(List.of("SELECT count(*) FROM student"))
                .at("/0/rows/0/0")
                .asInt();
    }
}
