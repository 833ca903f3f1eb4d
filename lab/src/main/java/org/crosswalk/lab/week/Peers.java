package org.crosswalk.lab.week;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.client.ApiException;
import org.crosswalk.client.PeerClient;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.network.Network;

/** The peers' public API, by campus. */
final class Peers {
    static final ObjectMapper JSON = new ObjectMapper();
    static final Duration RETRY_PAUSE = Duration.ofMillis(100);

    private static final Duration PATIENCE = Duration.ofMinutes(30);
    private static final int HOLDS_IN_A_PAGE = 1000;

    private final List<PeerClient> clients = new ArrayList<>();

    Peers(Consortium consortium, Path folder) throws IOException {
        Network network = NetworkReader.read(folder);
        for (Campus campus : consortium.campuses()) {
            clients.add(PeerClient.of(folder, network.peer(campus.name())));
        }
    }

    PeerClient at(int campus) {
        return clients.get(campus);
    }

    /** Sends the transaction again, under the same id, for as long as the peer is away or asks for patience. */
    Transaction.Answer commit(Campus origin, String id, List<Edit> edits) throws IOException, InterruptedException {
        byte[] body = JSON.writeValueAsBytes(Map.of("id", id, "edits", edits));
        long start = System.nanoTime();
        while (true) {
            try {
                JsonNode answer = at(origin.index()).commit(body);
                return new Transaction.Answer(
                        answer.path("transaction").asText(),
                        answer.path("stamp").asText());
            } catch (IOException problem) {
                boolean refused = problem instanceof ApiException api && api.status() != 503 && api.status() != 429;
                if (refused || System.nanoTime() - start > PATIENCE.toNanos()) {
                    throw new IOException(origin.name() + " did not take " + id + ": " + problem.getMessage(), problem);
                }
                Thread.sleep(RETRY_PAUSE);
            }
        }
    }

    /** Every hold at the campus, by its transaction. */
    Map<String, JsonNode> held(int campus) throws IOException {
        Map<String, JsonNode> holds = new HashMap<>();
        String after = null;
        do {
            JsonNode page = at(campus).held(after, HOLDS_IN_A_PAGE);
            page.path("held").forEach(hold -> holds.put(hold.path("transaction").asText(), hold));
            after = page.path("next").textValue();
        } while (after != null);
        return holds;
    }
}
