package org.crosswalk.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Network;
import org.jspecify.annotations.Nullable;

/**
 * The way by which one transaction's values came to a row. A witness names what a value rests on at every peer, so each is
 * asked directly, and one that is away leaves only a gap.
 *
 * @param hops from the last mapping back to the first, which reads the origin
 */
public record Trail(String transaction, List<Hop> hops) {
    /** {@code rows} explain the rows that the mapping read at {@code peer}, unless there was a {@code problem}. */
    public record Hop(
            String mapping,
            String peer,
            List<JsonNode> rows,
            @Nullable String problem) {}

    private record Way(String transaction, List<String> route) {}

    /** Follows every value of an explained row that came through a mapping. */
    public static List<Trail> behind(JsonNode explanation, Path folder, Network network) throws InterruptedException {
        Map<Way, Set<String>> ways = new LinkedHashMap<>();
        sources(explanation)
                .filter(source -> !source.path("route").isEmpty())
                .forEach(source -> ways.computeIfAbsent(
                                new Way(
                                        source.path("transaction").asText(),
                                        source.path("route")
                                                .valueStream()
                                                .map(JsonNode::asText)
                                                .toList()),
                                _ -> new LinkedHashSet<>())
                        .addAll(List.of(source.path("witness").asText().split("\\."))));
        List<Trail> trails = new ArrayList<>();
        for (Map.Entry<Way, Set<String>> entry : ways.entrySet()) {
            Way way = entry.getKey();
            String witness = String.join(".", entry.getValue());
            Map<String, Hop> hops =
                    Sweep.each(way.route(), mapping -> ask(folder, network, mapping, way.transaction(), witness));
            trails.add(new Trail(
                    way.transaction(),
                    way.route().reversed().stream().map(hops::get).toList()));
        }
        return trails;
    }

    private static Stream<JsonNode> sources(JsonNode explanation) {
        return Stream.concat(
                explanation.path("existence").valueStream(),
                explanation
                        .path("cells")
                        .valueStream()
                        .flatMap(cell -> cell.path("sources").valueStream()));
    }

    private static Hop ask(Path folder, Network network, String name, String transaction, String witness) {
        String peer = network.mappings().stream()
                .filter(mapping -> mapping.name().equals(name))
                .map(Mapping::source)
                .findFirst()
                .orElse(null);
        if (peer == null) {
            return new Hop(name, "?", List.of(), folder + " has no such mapping");
        }
        try {
            JsonNode rows = PeerClient.reach(folder, network.peer(peer)).premises(transaction, name, witness);
            String problem = rows.isEmpty() ? peer + " cannot name the rows, as when it still waits for a part" : null;
            return new Hop(name, peer, rows.valueStream().toList(), problem);
        } catch (IOException e) {
            return new Hop(name, peer, List.of(), e.getMessage());
        }
    }
}
