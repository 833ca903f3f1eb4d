package org.crosswalk.host.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.await;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpContent;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.credentials.Keyring;
import org.crosswalk.host.credentials.Keyring.Access;
import org.crosswalk.host.credentials.Tls;
import org.crosswalk.host.link.Sockets;
import org.crosswalk.host.process.TestNetwork;
import org.crosswalk.model.network.Peer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** HTTP itself, on real sockets, with routes that need no engine. */
@Timeout(120)
class ServerTest {
    private static final Sockets SOCKETS = new Sockets();
    private static final String CLOSE = "Connection: close\r\n";

    private static Credentials credentials;
    private static int port;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        new Issuer(folder, new TestNetwork(folder).laptop("north").read()).ensure(List.of("north"));
        credentials = Credentials.of(folder, "north");
        port = serve(true);
    }

    @AfterAll
    static void stop() {
        SOCKETS.close();
    }

    private static int serve(boolean plain) throws IOException {
        Api api = new Api(new Keyring(credentials), plain);
        api.serve(List.of(
                new ApiRoute(
                        "POST",
                        "/size",
                        Access.WRITE,
                        request -> completedFuture(say("size " + request.body().length))),
                new ApiRoute(
                        "GET",
                        "/slow",
                        Access.READ,
                        _ -> supplyAsync(() -> say("slow"), delayedExecutor(200, MILLISECONDS))),
                new ApiRoute(
                        "GET",
                        "/large",
                        Access.READ,
                        _ -> completedFuture(
                                new Reply.Body(200, Reply.JSON, Unpooled.wrappedBuffer(new byte[90 << 20]), Map.of()))),
                new ApiRoute(
                        "GET",
                        "/stream",
                        Access.READ,
                        _ -> completedFuture(new Reply.Stream("text/csv", Map.of(), channel -> {
                            var _ = channel.write(new DefaultHttpContent(Unpooled.copiedBuffer("a,b", UTF_8)));
                            Reply.Stream.end(channel);
                        }))),
                new ApiRoute(
                        "GET",
                        "/echo",
                        Access.NONE,
                        request ->
                                completedFuture(say(request.uri().parameters().toString()))),
                new ApiRoute("GET", "/open/*", Access.NONE, _ -> completedFuture(say("open")))));
        int free = TestNetwork.freePort();
        SOCKETS.listen(new Peer.Address("127.0.0.1", free), api::accept);
        return free;
    }

    @Test
    void aSemicolonEndsNoParameter() throws IOException {
        assertThat(exchange("GET /echo?key=a;b HTTP/1.1\r\n" + CLOSE + "\r\n")).contains("key=[a;b]");
    }

    @Test
    void aTokenIsNeededBeforeAnythingIsRevealed() throws IOException {
        assertThat(exchange("GET /slow HTTP/1.1\r\n" + CLOSE + "\r\n")).contains(" 401 ", "\"code\":\"unauthorized\"");
        assertThat(exchange(head("GET /nothing", "wrong", CLOSE))).contains(" 401 ");
        assertThat(exchange(head("GET /nothing", credentials.token(), CLOSE))).contains(" 404 ");
        assertThat(exchange(head("PUT /slow", credentials.token(), CLOSE))).contains(" 405 ", "takes GET");
        assertThat(exchange(head("GET /slow", credentials.readToken(), CLOSE))).contains(" 200 ");
        assertThat(exchange(head("POST /size", credentials.readToken(), CLOSE))).contains(" 403 ");
        assertThat(exchange("GET /open/page HTTP/1.1\r\n" + CLOSE + "\r\n")).contains(" 200 ");
    }

    @Test
    void requestsSentWithoutWaitingAreAnsweredInOrderEvenPastARefusal() throws IOException {
        String token = credentials.token();
        String answers = exchange(head("GET /slow", token, "")
                + head("POST /size", "wrong", "Content-Length: 3\r\n") + "abc"
                + head("POST /size", token, "Transfer-Encoding: chunked\r\n") + "2\r\nab\r\n3\r\ncde\r\n0\r\n\r\n"
                + head("POST /size", token, "Content-Length: 1\r\n" + CLOSE) + "a");
        assertThat(answers).containsSubsequence("\"slow\"", "unauthorized", "size 5", "size 1");
    }

    @Test
    void thousandsOfRefusalsInOnePacketAreAllAnswered() throws IOException {
        String answers = exchange("GET / HTTP/1.1\r\n\r\n".repeat(5000) + "GET /open/ HTTP/1.1\r\n" + CLOSE + "\r\n");
        assertThat(answers.split("HTTP/1.1 401", -1)).hasSize(5001);
        assertThat(answers).endsWith("\"open\"");
    }

    @Test
    void thousandsOfRequestsBehindASlowOneAreAllAnswered() throws IOException {
        String answers = exchange(head("GET /slow", credentials.token(), "")
                + "GET /open/ HTTP/1.1\r\n\r\n".repeat(2000) + "GET /open/ HTTP/1.1\r\n" + CLOSE + "\r\n");
        assertThat(answers.split("HTTP/1.1 200", -1)).hasSize(2003);
    }

    @Test
    void whatIsTooLargeOrNotHttpIsRefusedAtOnce() throws IOException {
        String token = credentials.token();
        String tooLong = "Content-Length: " + (Upload.MAX_BYTES + 1) + "\r\n";
        assertThat(exchange(head("POST /size", token, tooLong + "Expect: 100-continue\r\n")))
                .startsWith("HTTP/1.1 413 ");
        assertThat(exchange(head("POST /size", token, "Content-Length: many\r\n")))
                .contains(" 400 ");
        assertThat(exchange(head("GET /slow?a=%zz", token, CLOSE))).contains(" 400 ");
        assertThat(exchange(head("GET /open/%zz", "", CLOSE))).contains(" 400 ");
        assertThat(exchange("hello\r\n\r\n")).contains(" 400 ");
    }

    @Test
    void aClientThatClosesAndSendsAllFirstStillReadsItsRefusal() throws IOException {
        String body = "x".repeat(8 << 20);
        assertThat(exchange(head("POST /size", "wrong", "Content-Length: " + body.length() + "\r\n" + CLOSE) + body))
                .contains(" 401 ");
    }

    @Test
    void largeBodiesShareABudgetThatSmallOnesBypassAndThatAbandonedOnesGiveBack() throws Exception {
        String token = credentials.token();
        String large =
                head("POST /size", token, "Content-Length: " + Upload.MAX_BYTES + "\r\nExpect: 100-continue\r\n");
        try (Socket first = send(large);
                Socket second = send(large)) {
            assertThat(List.of(status(first), status(second))).containsExactly("100", "100");
            assertThat(exchange(large)).contains(" 503 ", "retry-after: 1", "overloaded");
            assertThat(exchange(head("POST /size", token, "Content-Length: 1\r\n" + CLOSE) + "a"))
                    .contains("size 1");
        }
        await("there is room again", () -> {
            try (Socket third = send(large)) {
                return status(third).equals("100");
            }
        });
    }

    @Test
    void aRequestThatNeedsNoTokenTakesNothingOfThatBudget() throws IOException {
        try (Socket announced =
                send(head("GET /open/a", "", "Content-Length: " + Upload.MAX_BYTES + "\r\nExpect: 100-continue\r\n"))) {
            assertThat(status(announced)).isEqualTo("413");
        }
        String chunk = "x".repeat(1 << 20);
        assertThat(exchange(head("GET /open/a", "", "Transfer-Encoding: chunked\r\n" + CLOSE)
                        + "%x\r\n%s\r\n0\r\n\r\n".formatted(chunk.length(), chunk)))
                .contains(" 413 ");
    }

    @Test
    void unreadAnswersShareABudgetThatSmallOnesBypassAndThatAbandonedOnesGiveBack() throws Exception {
        String large = head("GET /large", credentials.readToken(), CLOSE);
        try (Socket first = send(large);
                Socket second = send(large)) {
            assertThat(List.of(status(first), status(second))).containsExactly("200", "200");
            try (Socket third = send(large)) {
                assertThat(status(third)).isEqualTo("503");
            }
            assertThat(exchange(head("GET /slow", credentials.readToken(), CLOSE)))
                    .contains(" 200 ");
        }
        await("there is room again", () -> {
            try (Socket again = send(large)) {
                return status(again).equals("200");
            }
        });
    }

    @Test
    void onlyAClientThatKnowsChunksIsSentThem() throws IOException {
        String request = head("GET /stream", credentials.readToken(), "");
        assertThat(exchange(request)).endsWith("3\r\na,b\r\n0\r\n\r\n");
        assertThat(exchange(request.replace("HTTP/1.1", "HTTP/1.0")))
                .endsWith("\r\n\r\na,b")
                .doesNotContain("chunked");
    }

    @Test
    void httpsIsTrustedThroughTheNetworksAuthority() throws Exception {
        try (HttpClient client =
                HttpClient.newBuilder().sslContext(Tls.forClient(credentials)).build()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + serve(false) + "/size"))
                    .header("Authorization", "Bearer " + credentials.token())
                    .POST(HttpRequest.BodyPublishers.ofByteArray(new byte[1 << 20]))
                    .build();
            assertThat(client.send(request, HttpResponse.BodyHandlers.ofString())
                            .body())
                    .isEqualTo("\"size 1048576\"");
        }
    }

    private static Reply say(String text) {
        return Reply.json(200, out -> out.writeString(text));
    }

    private static String head(String request, String token, String headers) {
        return request + " HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\n" + headers + "\r\n";
    }

    private static Socket send(String text) throws IOException {
        Socket socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), port);
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }

    private static String status(Socket socket) throws IOException {
        return new String(socket.getInputStream().readNBytes(12), UTF_8).substring(9);
    }

    /** Reads until the server closes the connection. */
    private static String exchange(String text) throws IOException {
        try (Socket socket = send(text)) {
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
