package org.crosswalk.host.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.process.TestNetwork;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Somebody opens more connections to north's link port than it shakes hands with at a time, and says nothing on them. */
@Timeout(120)
class CrowdedPortTest {
    private final List<Socket> idle = new ArrayList<>();

    @AfterEach
    void hangUp() throws IOException {
        for (Socket socket : idle) {
            socket.close();
        }
    }

    @Test
    void theAuthorityAndALaptopStillGetIn(@TempDir Path folder) throws Exception {
        Network network = new TestNetwork(folder)
                .campus("north")
                .laptop("ada")
                .students("north", "ada")
                .read();
        Issuer issuer = new Issuer(folder, network);
        issuer.ensure(network.peers().keySet());
        Courier courier = new Courier(issuer.dispatch());
        Peer.Address port = Objects.requireNonNull(network.peer("north").link());
        try (End north = new End(folder, network, "north").open();
                End ada = new End(folder, network, "ada")) {
            crowd(port);
            courier.deliver("north", port);
            ada.open();
            north.awaitLink("ada");
            ada.awaitLink("north");

            crowd(port);
            courier.deliver("north", port);
            assertThat(north.connects)
                    .as("a link that is up does not make room")
                    .hasValue(1);
            assertThat(north.connections).containsKey("ada");
        }
    }

    private void crowd(Peer.Address port) throws IOException {
        hangUp();
        for (int i = 0; i < Links.MAX_HANDSHAKES + 10; i++) {
            idle.add(new Socket(port.host(), port.port()));
        }
    }
}
