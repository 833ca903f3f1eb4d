package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.host.client.Addresses;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.credentials.Credentials;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A step that is stored in parts is one event to a stream, and one change to queries. */
@Timeout(120)
class LargeEventsTest {
    private static final int ESSAYS = 120;
    private static final String ESSAY = "x".repeat(100_000);

    private record Event(String id, JsonNode data) {}

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private Registry registry;

    @BeforeEach
    void start(@TempDir Path original, @TempDir Path scratch) throws Exception {
        Path north = Files.createDirectories(original.resolve("peers/north"));
        Files.writeString(north.resolve("peer.toml"), "api = \"127.0.0.1:7001\"");
        Files.writeString(north.resolve("schema.sql"), """
                CREATE TABLE essay (id INTEGER PRIMARY KEY, body TEXT);
                CREATE TABLE mark (id INTEGER PRIMARY KEY);
                CREATE TABLE room (id INTEGER PRIMARY KEY);""");
        registry = new Registry(scratch, original);
    }

    @AfterEach
    void stop() throws IOException {
        http.shutdownNow();
        registry.close();
    }

    @Test
    void eachStreamGetsItsTablesOfItInOneEventOrNone() throws Exception {
        try (Stream<String> all = open("", "");
                Stream<String> marks = open("?table=mark", "");
                Stream<String> rooms = open("?table=room", "")) {
            String first = registry.commit("north", "INSERT INTO room VALUES (1)");
            String large = commitEssaysAndAMark();
            String last = registry.commit("north", "INSERT INTO room VALUES (2)");

            assertThat(registry.rows("north", "SELECT count(*), sum(length(body)) FROM essay"))
                    .containsExactly(ESSAYS + "," + ESSAYS * ESSAY.length());
            List<Event> events = take(3, all);
            assertShows(events.get(0), first, 1);
            assertShows(events.get(1), large, ESSAYS + 1);
            assertShows(events.get(2), last, 1);
            assertThat(events.get(1).data().findValuesAsText("body"))
                    .hasSize(ESSAYS)
                    .allMatch(ESSAY::equals);
            assertShows(take(1, marks).getFirst(), large, 1);
            assertShows(take(2, rooms).getLast(), last, 1);
            try (Stream<String> before = open("", events.get(0).id());
                    Stream<String> after = open("", events.get(1).id())) {
                assertShows(take(1, before).getFirst(), large, ESSAYS + 1);
                assertShows(take(1, after).getFirst(), last, 1);
            }
        }
    }

    private static void assertShows(Event event, String transaction, int changes) {
        assertThat(event.data().get("transactions"))
                .extracting(JsonNode::asText)
                .containsExactly(transaction);
        assertThat(event.data().get("changes").size()).isEqualTo(changes);
    }

    private String commitEssaysAndAMark() throws IOException {
        String edits = IntStream.range(0, ESSAYS)
                .mapToObj(id -> """
                        {"op": "insert", "table": "essay", "row": {"id": %d, "body": "%s"}},""".formatted(id, ESSAY))
                .collect(joining("", "{\"edits\": [", """
                        {"op": "insert", "table": "mark", "row": {"id": 1}}]}"""));
        return PeerClient.of(registry.folder, registry.network.peer("north"))
                .send("POST", "/v1/transactions", edits.getBytes(UTF_8))
                .get("transaction")
                .asText();
    }

    private static List<Event> take(int count, Stream<String> stream) throws IOException {
        Event[] events = new Event[count];
        Iterator<String> lines = stream.iterator();
        String id = "";
        for (int found = 0; found < count; ) {
            String line = lines.next();
            if (line.startsWith("id: ")) {
                id = line.substring("id: ".length());
            } else if (line.startsWith("data: ")) {
                events[found++] = new Event(id, new ObjectMapper().readTree(line.substring("data: ".length())));
                assertThat(lines.next()).isEmpty();
            }
        }
        return List.of(events);
    }

    private Stream<String> open(String parameters, String lastId) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(
                        Addresses.apiUri(registry.network.peer("north")).resolve("/v1/changes" + parameters))
                .header(
                        "Authorization",
                        "Bearer " + Credentials.of(registry.folder, "north").token())
                .header("Last-Event-ID", lastId)
                .build();
        return http.send(request, HttpResponse.BodyHandlers.ofLines()).body();
    }
}
