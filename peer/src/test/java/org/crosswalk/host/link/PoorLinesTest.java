package org.crosswalk.host.link;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.process.Bundle;
import org.crosswalk.host.process.TestNetwork;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class PoorLinesTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    /** Longer than a handshake may take. */
    private static final int ROSTER_SECONDS = 20;

    @Test
    void aRenewalThatTakesLongOnASlowLineStillArrives(@TempDir Path folder, @TempDir Path elsewhere) throws Exception {
        TestNetwork files =
                new TestNetwork(folder).campus("north").laptop("ada").students("ada", "north");
        for (int other = 0; other < 60; other++) {
            files.laptop("other" + other);
        }
        Network network = files.read();
        Issuer issuer = new Issuer(folder, network);
        issuer.ensure(network.peers().keySet());
        Bundle.write(folder, "ada", elsewhere.resolve("ada"));
        issuer.renew();
        int bytesPerSecond = issuer.dispatch().roster().bytes().length / ROSTER_SECONDS;

        try (ServerSocket line = new ServerSocket(TestNetwork.freePort(), 1, LOOPBACK)) {
            Network byLine = new TestNetwork(elsewhere.resolve("network"))
                    .peer("north", "api = '127.0.0.1:1'\nlink = '127.0.0.1:%d'".formatted(line.getLocalPort()))
                    .laptop("ada")
                    .students("ada", "north")
                    .read();
            try (End north = new End(folder, network, "north").open();
                    End ada = new End(elsewhere.resolve("ada"), byLine, "ada").open();
                    Socket near = line.accept();
                    Socket far = new Socket(
                            LOOPBACK,
                            requireNonNull(network.peer("north").link()).port())) {
                Thread.startVirtualThread(() -> pass(near, far, Integer.MAX_VALUE));
                Thread.startVirtualThread(() -> pass(far, near, bytesPerSecond));
                ada.awaitLink("north");
                north.awaitLink("ada");
            }
        }
    }

    @Test
    void theNextAddressIsTriedIfTheFirstRefuses() throws Exception {
        try (Sockets sockets = new Sockets();
                ServerSocket listening = new ServerSocket(TestNetwork.freePort(), 1, LOOPBACK)) {
            InetSocketAddress second = new InetSocketAddress(LOOPBACK, listening.getLocalPort());
            CompletableFuture<SocketAddress> reached = new CompletableFuture<>();
            sockets.connect(
                    List.of(new InetSocketAddress(LOOPBACK, TestNetwork.freePort()), second),
                    channel -> reached.complete(channel.remoteAddress()),
                    () -> reached.completeExceptionally(new IOException("none answered")));
            assertThat(reached.get(60, SECONDS)).isEqualTo(second);
        }
    }

    private static void pass(Socket from, Socket to, int bytesPerSecond) {
        byte[] some = new byte[256];
        try (InputStream in = from.getInputStream()) {
            for (int length = in.read(some); length > 0; length = in.read(some)) {
                Thread.sleep(1_000L * length / bytesPerSecond);
                to.getOutputStream().write(some, 0, length);
            }
        } catch (IOException | InterruptedException _) {
            // The test has closed the line.
        }
    }
}
