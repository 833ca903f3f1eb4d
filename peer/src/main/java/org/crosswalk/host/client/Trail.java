package org.crosswalk.host.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;
import org.jspecify.annotations.Nullable;

/**
 * The way by which one transaction's values came to a row. Each peer names the rows that it read, and how their values came
 * to it. One that is away leaves only a gap, since a witness also names the insert that its row goes back to.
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

    /** Longer than any chain. Round a recursion a trail could go on for long. */
    private static final int MOST_HOPS = 128;

    /** Follows every value of an explained row that came through a mapping. */
    public static List<Trail> behind(JsonNode explanation, Informants peers, Network network) {
        List<Trail> trails = new ArrayList<>();
        ways(sources(explanation)).forEach((way, witness) -> trails.add(follow(peers, network, way, witness)));
        return trails;
    }

    /** The witnesses of those sources that came through mappings. */
    private static Map<Way, Set<String>> ways(Stream<JsonNode> sources) {
        Map<Way, Set<String>> ways = new LinkedHashMap<>();
        sources.filter(source -> !source.path("route").isEmpty())
                .forEach(source -> ways.computeIfAbsent(
                                new Way(
                                        source.path("transaction").asText(),
                                        source.path("route")
                                                .valueStream()
                                                .map(JsonNode::asText)
                                                .toList()),
                                _ -> new LinkedHashSet<>())
                        .add(source.path("witness").asText()));
        return ways;
    }

    private static Trail follow(Informants peers, Network network, Way way, Set<String> first) {
        List<Hop> hops = new ArrayList<>();
        Set<String> witnesses = first;
        for (List<String> route = way.route(); !route.isEmpty() && hops.size() < MOST_HOPS; ) {
            hops.add(ask(peers, network, route.getLast(), way.transaction(), String.join(".", witnesses)));
            List<JsonNode> used = used(hops.getLast(), way.transaction());
            boolean wasEnteredThere =
                    used.stream().anyMatch(source -> source.path("route").isEmpty());
            Optional<Map.Entry<Way, Set<String>>> before = ways(used.stream()).entrySet().stream()
                    .filter(_ -> !wasEnteredThere)
                    .min(Comparator.comparingInt(next -> next.getKey().route().size()));
            witnesses = before.map(Map.Entry::getValue).orElse(witnesses);
            route = used.isEmpty()
                    ? route.subList(0, route.size() - 1)
                    : before.map(next -> next.getKey().route()).orElse(List.of());
        }
        return new Trail(way.transaction(), hops);
    }

    /** Those in the first table that has any. A course that the same import has brought leads back to some other student's exam. */
    private static List<JsonNode> used(Hop hop, String transaction) {
        Map<String, List<JsonNode>> byTable = new LinkedHashMap<>();
        for (JsonNode row : hop.rows()) {
            sources(row)
                    .filter(source -> source.has("used")
                            && source.path("transaction").asText().equals(transaction))
                    .forEach(source -> byTable.computeIfAbsent(row.path("table").asText(), _ -> new ArrayList<>())
                            .add(source));
        }
        return byTable.values().stream().findFirst().orElse(List.of());
    }

    private static Stream<JsonNode> sources(JsonNode explanation) {
        return Stream.concat(
                explanation.path("existence").valueStream(),
                explanation
                        .path("cells")
                        .valueStream()
                        .flatMap(cell -> cell.path("sources").valueStream()));
    }

    private static Hop ask(Informants peers, Network network, String name, String transaction, String witness) {
        String peer = network.mappings().stream()
                .filter(mapping -> mapping.name().equals(name))
                .map(Mapping::source)
                .findFirst()
                .orElse(null);
        if (peer == null) {
            return new Hop(name, "?", List.of(), "the network has no such mapping any more");
        }
        try {
            JsonNode premises = peers.premises(peer, transaction, name, witness);
            JsonNode rows = premises.path("rows");
            String problem = rows.isEmpty() ? peer + " cannot name the rows, as when it still waits for a part" : null;
            return new Hop(
                    premises.path("mapping").asText(name),
                    peer,
                    rows.valueStream().toList(),
                    problem);
        } catch (IOException e) {
            return new Hop(name, peer, List.of(), e.getMessage());
        }
    }
}
