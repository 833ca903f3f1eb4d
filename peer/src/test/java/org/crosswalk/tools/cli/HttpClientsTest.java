package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.crosswalk.host.client.Addresses;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.credentials.Credentials;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a client that knows only the standards and the manual may count on. */
@Timeout(120)
class HttpClientsTest {
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private Registry registry;

    @BeforeEach
    void start(@TempDir Path original, @TempDir Path scratch) throws Exception {
        Path north = Files.createDirectories(original.resolve("peers/north"));
        Files.writeString(north.resolve("peer.toml"), "api = \"127.0.0.1:7001\"");
        Files.writeString(north.resolve("schema.sql"), """
                CREATE TABLE quiet (id INTEGER PRIMARY KEY, amount NUMERIC, essay TEXT);
                CREATE TABLE busy (id INTEGER PRIMARY KEY);""");
        registry = new Registry(scratch, original);
    }

    @AfterEach
    void stop() throws IOException {
        http.shutdownNow();
        registry.close();
    }

    @Test
    void aStreamThatBreaksBeforeItsFirstEventResumesFromItsStart() throws Exception {
        String id;
        try (Stream<String> lines = lines(request("/v1/changes"))) {
            List<String> first = lines.limit(2).toList();
            assertThat(first.getLast())
                    .as("an EventSource takes an id only at an empty line")
                    .isEmpty();
            id = first.getFirst().substring("id: ".length());
        }
        String missed = registry.commit("north", "INSERT INTO quiet (id) VALUES (1)");
        assertThat(firstEvent("/v1/changes", id)).contains(missed);
    }

    /** These are the headers of versions 3 and 4 of npm's eventsource, which keep an id only if its event has a data field. */
    @Test
    void anEventSourceGetsItsPlaceInAnEventThatIsNoMessage() throws Exception {
        HttpRequest.Builder request = request("/v1/changes?table=quiet")
                .headers("Accept", "text/event-stream", "Pragma", "no-cache", "Cache-Control", "no-cache");
        String id = "";
        try (Stream<String> stream = lines(request)) {
            Iterator<String> lines = stream.iterator();
            for (int i = 0; i < 2; i++) {
                id = lines.next().substring("id: ".length());
                assertThat(lines.next()).isEqualTo("event: place");
                assertThat(lines.next()).isEqualTo("data");
                assertThat(lines.next()).isEmpty();
                registry.ok("sql", "north", "INSERT INTO busy VALUES (" + i + ")");
            }
        }
        String missed = registry.commit("north", "INSERT INTO quiet (id) VALUES (1)");
        assertThat(firstEvent("/v1/changes?table=quiet", id)).contains(missed);
    }

    @Test
    void aQuietStreamKeepsUpWithTheStepsThatItLeavesOut() throws Exception {
        String id = "";
        try (Stream<String> stream = lines(request("/v1/changes?table=quiet"))) {
            for (int i = 0; i < 3; i++) {
                registry.ok("sql", "north", "INSERT INTO busy VALUES (" + i + ")");
            }
            String newest = http.send(request("/v1/changes").build(), HttpResponse.BodyHandlers.ofInputStream())
                    .headers()
                    .firstValue("Last-Event-ID")
                    .orElseThrow();
            for (Iterator<String> lines = stream.iterator(); !id.equals(newest); ) {
                id = lines.next().substring("id: ".length());
                assertThat(lines.next()).isEmpty();
            }
        }
        String missed = registry.commit("north", "INSERT INTO quiet (id) VALUES (1)");
        assertThat(firstEvent("/v1/changes?table=quiet", id)).contains(missed);
    }

    @Test
    void headIsAGetWithoutItsBodyAndARefusedMethodNamesTheOthers() throws Exception {
        for (String path :
                List.of("/", "/v1/health", "/metrics", "/v1/changes", "/v1/backup", "/v1/export?table=busy")) {
            HttpResponse<String> head = send(request(path).HEAD());
            assertThat(head.statusCode()).as(path).isEqualTo(200);
            assertThat(head.headers().firstValue("Content-Type")).isPresent();
        }
        assertThat(send(request("/").HEAD()).headers().firstValueAsLong("Content-Length"))
                .hasValue(send(request("/")).body().getBytes(UTF_8).length);
        assertThat(send(request("/v1/backup")).statusCode()).isEqualTo(200);
        assertThat(send(request("/v1/held").DELETE()).headers().firstValue("Allow"))
                .hasValue("GET, HEAD");
        assertThat(send(request("/v1/query").HEAD()).headers().firstValue("Allow"))
                .hasValue("POST");
    }

    @Test
    void theLongestDecimalAndALongTextGoBothWays() throws Exception {
        String amount = "-" + "9".repeat(1000) + "." + "1".repeat(1000);
        String essay = "x".repeat(21_000_000);
        PeerClient north = PeerClient.of(registry.folder, registry.network.peer("north"));
        north.commit("""
                {"edits": [{"op": "insert", "table": "quiet", "row": {"id": 1, "amount": %s, "essay": "%s"}}]}""".formatted(amount, essay).getBytes(UTF_8));
        assertThat(registry.rows("north", "SELECT * FROM quiet").equals(List.of("1," + amount + "," + essay)))
                .isTrue();
    }

    @Test
    void aClientThatHasClosedItsSendingSideGetsEveryAnswer() throws Exception {
        String edit = """
                {"edits": [{"op": "insert", "table": "busy", "row": {"id": 4711}}]}""";
        String slow = """
                {"sql": ["WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200000) SELECT max(i) FROM n"]}""";
        assertThat(exchange(
                        true,
                        raw("POST /v1/transactions HTTP/1.1", edit),
                        raw("POST /v1/query HTTP/1.1", slow),
                        raw("GET /v1/export?table=busy HTTP/1.1", "")))
                .containsSubsequence("\"transaction\"", "[[200000]]", "4711");
        assertThat(exchange(true, raw("POST /v1/query HTTP/1.1", slow))).contains("[[200000]]");
        assertThat(exchange(true, raw("GET /v1/changes HTTP/1.1", ""))).contains("200 OK");
        assertThat(exchange(true, "POST /v1/query HT")).doesNotContain("200 OK");
    }

    @Test
    void aWholeAddressIsTakenForItsPath() throws Exception {
        assertThat(exchange(false, raw("GET HTTP://registry.example:7001/v1/export?table=quiet HTTP/1.0", "")))
                .contains("200 OK", "id,amount,essay");
        assertThat(exchange(false, raw("GET https://registry.example HTTP/1.0", "")))
                .contains("200 OK", "text/html");
    }

    @Test
    void anOldClientIsToldThatItsConnectionStaysOpen() throws Exception {
        String answers = exchange(
                false,
                raw("GET /v1/nothing HTTP/1.0\r\nConnection: Keep-Alive", ""),
                raw("GET /v1/status HTTP/1.0", ""));
        assertThat(answers).containsSubsequence("404", "connection: keep-alive", "200 OK", "connection: close");
    }

    private String raw(String line, String body) throws IOException {
        return "%s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(line, Credentials.of(registry.folder, "north").token(), body.length(), body);
    }

    /** All that the peer sends until it closes the connection. */
    private String exchange(boolean closesSendingSide, String... requests) throws IOException {
        int port = registry.network.peer("north").api().port();
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.setSoTimeout(60_000);
            socket.getOutputStream().write(String.join("", requests).getBytes(UTF_8));
            if (closesSendingSide) {
                socket.shutdownOutput();
            }
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    @Test
    void aSemicolonInAFormIsPartOfItsValue() throws Exception {
        var answer = send(request("/v1/why").POST(HttpRequest.BodyPublishers.ofString("table=no;such&key=%7B%7D")));

        assertThat(answer.body()).contains("no;such");
    }

    @Test
    void aProxyIsToldNotToCollectEvents() throws Exception {
        var answer = http.send(request("/v1/changes").build(), HttpResponse.BodyHandlers.ofInputStream());
        answer.body().close();

        assertThat(answer.headers().firstValue("X-Accel-Buffering")).hasValue("no");
    }

    private String firstEvent(String path, String lastId) throws Exception {
        try (Stream<String> lines = lines(request(path).header("Last-Event-ID", lastId))) {
            return lines.filter(line -> line.startsWith("data:")).findFirst().orElseThrow();
        }
    }

    private Stream<String> lines(HttpRequest.Builder request) throws Exception {
        return http.send(request.build(), HttpResponse.BodyHandlers.ofLines()).body();
    }

    private HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
        return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    private HttpRequest.Builder request(String path) throws IOException {
        return HttpRequest.newBuilder(
                        Addresses.apiUri(registry.network.peer("north")).resolve(path))
                .header(
                        "Authorization",
                        "Bearer " + Credentials.of(registry.folder, "north").token());
    }
}
