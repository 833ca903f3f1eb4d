package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.crosswalk.host.client.Addresses;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.credentials.Credentials;
import org.junit.jupiter.api.Test;

class MonitoringTest extends WithClerks {
    private JsonNode status(String peer) throws IOException {
        return PeerClient.of(registry.folder, registry.network.peer(peer)).get("/v1/status");
    }

    private static double age(JsonNode time) {
        return Duration.between(Instant.parse(time.asText()), Instant.now()).toMillis() / 1000.0;
    }

    private double metric(String peer, String name) throws Exception {
        String token = Credentials.of(registry.folder, peer).token();
        return new Clerk(http, Addresses.apiUri(registry.network.peer(peer)), token)
                .get("/metrics")
                .lines()
                .filter(line -> line.startsWith("crosswalk_" + name))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void aBadGradeAgesOnItsLinkAndThenInItsHold() throws Exception {
        registry.ok("offline", "south");
        registry.commit("south", "INSERT INTO exam VALUES (2, 'A1', NULL, 11)");
        Thread.sleep(1500);
        assertThat(age(status("south").at("/links/0/first_in_line"))).isBetween(1.0, 180.0);
        assertThat(metric("south", "link_lag_seconds")).isBetween(1.0, 180.0);
        assertThat(metric("north", "oldest_hold_seconds")).isZero();

        registry.ok("online", "south");
        registry.ok("wait");
        assertThat(metric("south", "link_lag_seconds")).isZero();
        assertThat(age(status("north").path("oldest_hold"))).isBetween(1.0, 180.0);
        assertThat(metric("north", "oldest_hold_seconds")).isBetween(1.0, 180.0);

        registry.commit("south", "UPDATE exam SET grade = 10; INSERT INTO exam VALUES (1, 'A1', NULL, 2)");
        assertThat(metric("north", "oldest_hold_seconds")).isZero();
        assertThat(metric("north", "collisions")).isOne();
        assertThat(metric("north", "orphans")).isZero();
    }
}
