package org.crosswalk.host.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.process.TestNetwork;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class PeerClientTest {
    @Test
    void aPeerThatHangsUpIsNamed(@TempDir Path folder) throws IOException {
        Network network = new TestNetwork(folder).campus("north").read();
        new Issuer(folder, network).ensure(List.of("north"));
        Peer north = network.peer("north");
        try (ServerSocket api = new ServerSocket(north.api().port(), 1, InetAddress.getLoopbackAddress())) {
            Thread.ofVirtual().start(() -> hangUp(api));
            assertThatThrownBy(() -> PeerClient.of(folder, north).query(List.of("SELECT 1")))
                    .hasMessageStartingWith("the connection to north broke");
        }
    }

    private static void hangUp(ServerSocket api) {
        try {
            while (true) {
                api.accept().close();
            }
        } catch (IOException _) {
            // The test has closed the socket.
        }
    }
}
