package org.crosswalk.host.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLHandshakeException;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.json.AttachmentReport;
import org.crosswalk.host.json.Json;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.network.Peer;
import org.jspecify.annotations.Nullable;

/** Calls one peer's API with the token from the network's folder. It is safe to share between threads. */
public final class PeerClient {
    /** Decimals keep all their digits, and fields that a newer peer adds are ignored. */
    private static final ObjectMapper JSON = JsonMapper.builder(Json.FACTORY.copy())
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    private final Connections connections;
    private final Credentials credentials;
    private final String peer;
    private final URI base;
    private final String token;
    private final Duration timeout;

    private PeerClient(
            Connections connections, Credentials credentials, String peer, URI base, String token, Duration timeout) {
        this.connections = connections;
        this.credentials = credentials;
        this.peer = peer;
        this.base = base;
        this.token = token;
        this.timeout = timeout;
    }

    public static PeerClient of(Path networkFolder, Peer peer) throws IOException {
        Credentials credentials = Credentials.of(networkFolder, peer.name());
        if (!credentials.exist()) {
            throw new IOException(peer.name() + " has no credentials in " + credentials.folder()
                    + ": it has never been started, or this is another peer's bundle");
        }
        return new PeerClient(
                Connections.of(networkFolder),
                credentials,
                peer.name(),
                Addresses.apiUri(peer),
                token(credentials),
                Duration.ofMinutes(10));
    }

    /** A registrar may have been given no more than the read-only token of another campus. */
    private static String token(Credentials credentials) throws IOException {
        try {
            return credentials.token();
        } catch (NoSuchFileException _) {
            return credentials.readToken();
        }
    }

    /** For questions to many peers: it fails soon if the peer is not there, and waits longer for one that is at work. */
    public static PeerClient reach(Path networkFolder, Peer peer) throws IOException {
        if (!Credentials.of(networkFolder, peer.name()).exist()) {
            throw new IOException("there is no token for " + peer.name() + " in " + networkFolder.resolve("secrets"));
        }
        PeerClient client = of(networkFolder, peer);
        try {
            client.withTimeout(Duration.ofSeconds(3)).get("/v1/health");
        } catch (ApiException _) {
            // It is there, and says what is wrong if that matters to the question.
        }
        return client.withTimeout(Duration.ofMinutes(1));
    }

    /** The same client, giving up on an answer after this long. */
    public PeerClient withTimeout(Duration limit) {
        return new PeerClient(connections, credentials, peer, base, token, limit);
    }

    /** Whether the peer's process responds and knows the token, whatever its state and however busy its engine. */
    public boolean answers() {
        try {
            problem();
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    public boolean refusesToken() {
        try {
            problem();
            return false;
        } catch (IOException e) {
            return e instanceof ApiException refusal && refusal.status() == 401;
        }
    }

    /** Why the peer takes no edits, or nothing if it does. It throws unless the peer {@link #answers}. */
    public String problem() throws IOException {
        try {
            get("/v1/health");
            return "";
        } catch (ApiException e) {
            if (e.status() == 401 || e.code().isEmpty()) {
                throw e;
            }
            return e.code().equals("catching_up") ? "" : String.valueOf(e.getMessage());
        }
    }

    public Status status() throws IOException {
        return JSON.treeToValue(get("/v1/status"), Status.class);
    }

    /** Takes the request's whole body, and returns the answer with {@code transaction} and {@code stamp}. */
    public JsonNode commit(byte[] json) throws IOException {
        return send("POST", "/v1/transactions", json);
    }

    /** Returns one object with {@code columns} and {@code rows} for each statement. */
    public JsonNode query(List<String> statements) throws IOException {
        return send("POST", "/v1/query", JSON.writeValueAsBytes(Map.of("sql", statements)))
                .path("results");
    }

    /** One page, with {@code held} and perhaps {@code next}. */
    public JsonNode held(@Nullable String after, int limit) throws IOException {
        return get("/v1/held?limit=" + limit + (after == null ? "" : "&after=" + encoded(after)));
    }

    /** One page, with {@code history} and perhaps {@code next}. */
    public JsonNode history(Map<String, String> parameters) throws IOException {
        return get(parameters.entrySet().stream()
                .map(one -> one.getKey() + "=" + encoded(one.getValue()))
                .collect(joining("&", "/v1/history?", "")));
    }

    public JsonNode why(String table, String keyJson) throws IOException {
        return get("/v1/why?table=" + encoded(table) + "&key=" + encoded(keyJson));
    }

    /** The explanations of the rows from which a mapping that reads this peer made a value. */
    public JsonNode premises(String transaction, String mapping, String witness) throws IOException {
        return get("/v1/premises?transaction=" + encoded(transaction) + "&mapping=" + encoded(mapping) + "&witness="
                + encoded(witness));
    }

    public JsonNode receipt(String transaction) throws IOException {
        return get("/v1/receipt?transaction=" + encoded(transaction));
    }

    /** For a transaction that was sent to this peer with those others. */
    public JsonNode receipt(String transaction, List<String> with) throws IOException {
        return get("/v1/receipt?transaction=" + encoded(transaction) + "&with=" + encoded(String.join(",", with)));
    }

    /** What {@code attach} has last reported, if a database is attached. */
    public Optional<AttachmentReport> attachment() throws IOException {
        return Optional.ofNullable(JSON.treeToValue(get("/v1/status").get("attachment"), AttachmentReport.class));
    }

    public void setOffline(boolean offline) throws IOException {
        send("PUT", "/v1/offline", JSON.writeValueAsBytes(Map.of("offline", offline)));
    }

    /** The stream of server-sent events. Every step after this returns is in it. */
    public InputStream changes(@Nullable String lastEventId) throws IOException {
        return changes(request("/v1/changes"), lastEventId);
    }

    /** The same, with the rows that leave their keys and come to others. */
    public InputStream changesWithBirths(String lastEventId) throws IOException {
        return changes(request("/v1/changes?births=true"), lastEventId);
    }

    private InputStream changes(HttpRequest.Builder request, @Nullable String lastEventId) throws IOException {
        return respond(lastEventId == null ? request : request.header("Last-Event-ID", lastEventId))
                .body();
    }

    /** The id that the stream of changes has reached once it has every step so far. */
    public String lastEventId() throws IOException {
        HttpResponse<InputStream> response = respond(request("/v1/changes").HEAD());
        var _ = parse(body(response));
        return response.headers()
                .firstValue("Last-Event-ID")
                .orElseThrow(() -> new IOException(peer + " runs an earlier release of Crosswalk"));
    }

    /** A zip file of the peer's data as it is now. */
    public InputStream backup() throws IOException {
        return open(request("/v1/backup"));
    }

    /** A whole table as CSV, from one snapshot. Reading it fails if it is cut short. */
    public record Export(long rows, InputStream csv) {}

    public Export export(String table) throws IOException {
        return exportAt("/v1/export?table=" + encoded(table));
    }

    /** The same without waiting for the last part of a commit. */
    public Export exportAmidParts(String table) throws IOException {
        return exportAt("/v1/export?parts=true&table=" + encoded(table));
    }

    private Export exportAt(String path) throws IOException {
        HttpResponse<InputStream> response = respond(request(path));
        return new Export(response.headers().firstValueAsLong("Row-Count").orElseThrow(), body(response));
    }

    public JsonNode get(String path) throws IOException {
        return parse(open(request(path)));
    }

    /** Throws {@link ApiException} if the peer answers with an error. */
    public JsonNode send(String method, String path, byte[] json) throws IOException {
        return parse(open(request(path)
                .header("Content-Type", "application/json")
                .method(method, HttpRequest.BodyPublishers.ofByteArray(json))));
    }

    /** Closing a stream before its end cancels its connection, which may by then carry another thread's request. */
    private static JsonNode parse(InputStream body) throws IOException {
        try (body) {
            return JSON.readTree(body.readAllBytes());
        }
    }

    private static String encoded(String parameter) {
        return URLEncoder.encode(parameter, UTF_8);
    }

    private HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(base.resolve(path)).timeout(timeout).header("Authorization", "Bearer " + token);
    }

    private InputStream open(HttpRequest.Builder request) throws IOException {
        return body(respond(request));
    }

    private InputStream body(HttpResponse<InputStream> response) {
        return new TimedBody(response.body(), peer, timeout);
    }

    private HttpResponse<InputStream> respond(HttpRequest.Builder request) throws IOException {
        HttpResponse<InputStream> response;
        try {
            response = connections.send(credentials, request.build());
        } catch (ConnectException | HttpTimeoutException e) {
            throw new IOException(peer + " does not answer at " + base, e);
        } catch (SSLHandshakeException e) {
            throw new IOException(
                    "no secure connection to " + peer + ": "
                            + Throwables.getRootCause(e).getMessage(),
                    e);
        } catch (IOException e) {
            throw new IOException(
                    "the connection to " + peer + " broke before it answered (" + e.getMessage() + ")", e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for " + peer);
        }
        if (response.statusCode() != 200) {
            JsonNode error = parse(body(response)).path("error");
            throw new ApiException(
                    response.statusCode(),
                    error.path("code").asText(),
                    error.path("message").asText(),
                    error.path("edits").valueStream().map(JsonNode::asInt).toList());
        }
        return response;
    }
}
