package org.crosswalk.host.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Reads a peer's history, with the parameters of {@code GET /v1/history}. */
public record HistoryPages(PeerClient client) {
    public interface PageAction {
        void take(List<JsonNode> changes) throws IOException;
    }

    public void forEach(Map<String, String> question, PageAction action) throws IOException {
        Map<String, String> parameters = new HashMap<>(question);
        do {
            JsonNode page = client.history(parameters);
            action.take(page.path("history").valueStream().toList());
            parameters.compute("after", (_, _) -> page.path("next").textValue());
        } while (parameters.containsKey("after"));
    }

    /** The changes under one key. Before each row that came from another key stand its changes there. */
    public List<JsonNode> throughEarlierKeys(Map<String, String> question) throws IOException {
        // The change of key may itself be another person's, or of another time.
        Set<JsonNode> changes = new LinkedHashSet<>();
        for (JsonNode change :
                all(Map.of("table", requireNonNull(question.get("table"))), requireNonNull(question.get("key")))) {
            addWithItsPast(change, changes, new HashSet<>());
        }
        if (!Set.of("table", "key").containsAll(question.keySet())) {
            Set<JsonNode> asked = new HashSet<>();
            for (JsonNode key : changes.stream()
                    .map(change -> change.path("key"))
                    .distinct()
                    .toList()) {
                asked.addAll(all(question, key.toString()));
            }
            changes.retainAll(asked);
        }
        return changes.stream()
                .sorted(Comparator.comparing(change -> change.path("time").asText()))
                .toList();
    }

    private void addWithItsPast(JsonNode change, Set<JsonNode> changes, Set<JsonNode> followed) throws IOException {
        if (change.has("moved_from") && !changes.contains(change) && followed.add(change)) {
            List<JsonNode> life = new ArrayList<>();
            for (JsonNode earlier : all(
                    Map.of("table", change.path("table").asText()),
                    change.path("moved_from").toString())) {
                if (earlier.path("transaction").equals(change.path("transaction"))) {
                    break;
                } else if (earlier.path("before").isNull() || earlier.has("moved_from")) {
                    life.clear();
                }
                life.add(earlier);
            }
            for (JsonNode earlier : life) {
                addWithItsPast(earlier, changes, followed);
            }
        }
        changes.add(change);
    }

    private List<JsonNode> all(Map<String, String> question, String key) throws IOException {
        Map<String, String> parameters = new HashMap<>(question);
        parameters.put("key", key);
        List<JsonNode> all = new ArrayList<>();
        forEach(parameters, all::addAll);
        return all;
    }
}
