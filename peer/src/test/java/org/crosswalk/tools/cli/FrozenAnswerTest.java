package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.model.network.Peer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class FrozenAnswerTest extends WithRegistry {
    @Test
    void anAnswerThatStopsHalfwayIsGivenUp() throws IOException {
        Peer north = registry.network.peer("north");
        PeerClient client = PeerClient.of(registry.folder, north).withTimeout(Duration.ofSeconds(8));
        registry.stop("north");
        HttpServer frozen = HttpServer.create(
                new InetSocketAddress(
                        InetAddress.getLoopbackAddress(), north.api().port()),
                0);
        frozen.createContext("/", exchange -> {
            exchange.getResponseHeaders().set("Row-Count", "2");
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write('1');
            exchange.getResponseBody().flush();
        });
        frozen.start();
        try {
            assertThatThrownBy(() -> client.export("exam").csv().readAllBytes())
                    .hasMessage("north has sent nothing more of its answer for 8 seconds");
        } finally {
            frozen.stop(0);
        }
    }
}
