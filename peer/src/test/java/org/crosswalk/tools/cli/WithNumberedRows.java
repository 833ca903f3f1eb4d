package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.PeerClient;

/** A campus and a laptop that share tables with generated ids. JSON is written with single quotes. */
abstract class WithNumberedRows extends WithRegistry {
    static final Path NETWORK = Path.of("src/test/resources/networks/numbered");

    @Override
    Path network() {
        return NETWORK;
    }

    PeerClient client(String peer) throws IOException {
        return PeerClient.of(registry.folder, registry.network.peer(peer));
    }

    JsonNode post(String peer, String path, String json) throws IOException {
        return client(peer).send("POST", path, json.replace('\'', '"').getBytes(UTF_8));
    }

    JsonNode send(String peer, String transaction) throws IOException {
        return post(peer, "/v1/transactions", transaction);
    }

    /** Returns the message of the campus's 409. */
    String refused(String code, String transaction) {
        ApiException refusal = catchThrowableOfType(ApiException.class, () -> send("campus", transaction));
        assertThat(refusal).isNotNull();
        assertThat(refusal.status() + " " + refusal.code()).isEqualTo("409 " + code);
        return String.valueOf(refusal.getMessage());
    }
}
