package org.crosswalk.host.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.host.process.TestNetwork;
import org.crosswalk.model.network.Peer;
import org.junit.jupiter.api.Test;

class QueryLimitTest {
    private static final Peer PEER = NetworkReader.read(Map.of(
                    "peers/north/schema.sql", TestNetwork.SCHEMA, "peers/north/peer.toml", "api = \"127.0.0.1:1\""))
            .peer("north");

    @Test
    void aQueryMayHaveAHundredThousandStatementsAndNoMore() throws IOException {
        assertThat(withStatements(100_000).statements()).hasSize(100_000);
        assertThatThrownBy(() -> withStatements(100_001))
                .isInstanceOf(ApiError.class)
                .hasMessageContaining("up to 100000 statements");
    }

    private static Query withStatements(int count) throws IOException {
        String body = "{\"sql\": [" + String.join(",", Collections.nCopies(count, "\"SELECT 1\"")) + "]}";
        return Query.read(body.getBytes(UTF_8), PEER, null);
    }
}
