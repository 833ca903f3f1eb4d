package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.crosswalk.host.client.PeerClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class RepeatedRequestTest extends WithRegistry {
    @Override
    Path network() {
        return Path.of("src/test/resources/networks/actions");
    }

    /** The first try is let in by its flag, as it would be before the column became GENERATED ALWAYS. */
    @Test
    void aRepeatGetsItsFirstAnswerWhereANewRequestIsRefusedForItsId() throws IOException {
        JsonNode first = insert("one", true);
        assertThat(insert("one", false)).isEqualTo(first);
        assertThatThrownBy(() -> insert("two", false)).hasMessageContaining("is GENERATED ALWAYS");
    }

    private JsonNode insert(String id, boolean isOverriding) throws IOException {
        String request = """
                {"id": "%s", "edits": [{"op": "insert", "table": "serial", "row": {"id": 7}, "overriding": %b}]}""";
        return PeerClient.of(registry.folder, registry.network.peer("north"))
                .commit(request.formatted(id, isOverriding).getBytes(UTF_8));
    }
}
