package org.crosswalk.host.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.lang.reflect.Field;
import java.nio.file.Path;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.driver.Keeper;
import org.crosswalk.host.process.RunningPeer;
import org.crosswalk.host.process.TestNetwork;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ReadinessTest {
    /** The endpoints are called as for requests that were let in just before the recovery began. */
    @Test
    void aRequestThatHasWaitedDoesNotReadARecoveringPeer(@TempDir Path scratch) throws Exception {
        Path folder = scratch.resolve("network");
        Network network = new TestNetwork(folder)
                .campus("north")
                .campus("south")
                .students("north", "south")
                .read();
        Peer north = network.peer("north");
        try (RunningPeer _ = RunningPeer.start(folder, network, "north", scratch.resolve("lost"));
                RunningPeer _ = RunningPeer.start(folder, network, "south", scratch.resolve("south"))) {
            PeerClient client = PeerClient.of(folder, north);
            client.commit(TestNetwork.insertStudents(1, 3));
            TestNetwork.await("south keeps them", () -> client.status().onOneDisk() == 0);
        }
        try (RunningPeer recovering = RunningPeer.start(folder, network, "north", scratch.resolve("empty"))) {
            Keeper keeper = (Keeper) field(field(recovering, "shift"), "keeper");
            Request query = request("/v1/query", "{\"sql\": [\"SELECT * FROM student\"]}");
            assertThatThrownBy(() -> new QueryEndpoint(network, north, keeper)
                            .answer(query)
                            .join())
                    .hasMessageContaining("north is recovering");
            Request export = request("/v1/export?table=student", "");
            assertThatThrownBy(() ->
                            new ExportEndpoint(north, keeper).answer(export).join())
                    .hasMessageContaining("north is recovering");
        }
    }

    static Object field(Object owner, String name) throws Exception {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }

    private static Request request(String address, String body) {
        return new Request(
                HttpMethod.POST, new QueryStringDecoder(address), EmptyHttpHeaders.INSTANCE, body.getBytes(UTF_8));
    }
}
