package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.PeerClient;
import org.jspecify.annotations.Nullable;

/** A client that keeps a copy of a peer's students by its stream of changes, and queries them only when it gets a 410. */
final class StudentMirror implements AutoCloseable {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final PeerClient peer;
    private Map<Integer, JsonNode> rows;
    private BufferedReader stream;
    private @Nullable String lastId;
    private int rereads;

    StudentMirror(PeerClient peer) throws IOException {
        this.peer = peer;
        stream = open(null);
        rows = query();
    }

    /** Follows the stream until it has this student, and checks that it then has just what a query gives. */
    void requireExactWith(int student) throws IOException {
        while (!rows.containsKey(student)) {
            String line = stream.readLine();
            if (line == null) {
                resume();
            } else if (line.startsWith("id: ")) {
                lastId = line.substring("id: ".length());
            } else if (line.startsWith("data: ")) {
                JSON.readTree(line.substring("data: ".length())).get("changes").forEach(this::apply);
            }
        }
        assertThat(rows).isEqualTo(query());
    }

    int rereads() {
        return rereads;
    }

    @Override
    public void close() throws IOException {
        stream.close();
    }

    private void apply(JsonNode change) {
        JsonNode row = change.get("row");
        rows.compute(change.at("/key/id").asInt(), (_, _) -> row.isNull() ? null : row);
    }

    private void resume() throws IOException {
        stream.close();
        try {
            stream = open(lastId);
        } catch (ApiException e) {
            assertThat(e.status()).isEqualTo(410);
            stream = open(null);
            // The first line is the id to resume from.
            lastId = stream.readLine().substring("id: ".length());
            rows = query();
            rereads++;
        }
    }

    private BufferedReader open(@Nullable String after) throws IOException {
        return new BufferedReader(new InputStreamReader(peer.changes(after), UTF_8));
    }

    private Map<Integer, JsonNode> query() throws IOException {
        JsonNode result = peer.query(List.of("SELECT * FROM student")).get(0);
        Map<Integer, JsonNode> found = new TreeMap<>();
        for (JsonNode values : result.get("rows")) {
            ObjectNode row = JSON.createObjectNode();
            for (int i = 0; i < values.size(); i++) {
                row.set(result.get("columns").get(i).asText(), values.get(i));
            }
            found.put(row.get("id").asInt(), row);
        }
        return found;
    }
}
