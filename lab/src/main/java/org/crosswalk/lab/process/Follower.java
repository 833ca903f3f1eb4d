package org.crosswalk.lab.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.api.Step;
import org.jspecify.annotations.Nullable;

/** Reads one peer's stream of changes for as long as a test lasts, resuming it whenever it breaks. */
public final class Follower {
    private static final int RETRY_MS = 50;
    private static final String LAST_EVENT_ID = "Last-Event-ID";
    private static final ObjectMapper JSON =
            new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
    private static final HttpClient HTTP = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    /** It is called from one thread for each peer. */
    public interface Listener {
        /** The steps that follow start from exactly these tables, which are the listener's to keep. */
        void startedOver(String peer, Tables tables);

        void stepped(String peer, Step step);
    }

    private final Api api;
    private final Listener listener;
    private final Thread thread;
    private volatile @Nullable String place;
    private volatile boolean listening;
    private volatile @Nullable Throwable failure;
    private long steps;

    Follower(Api api, Listener listener) {
        this.api = api;
        this.listener = listener;
        thread = Thread.ofVirtual()
                .uncaughtExceptionHandler((_, problem) -> failure = problem)
                .start(this::follow);
    }

    boolean isListening() {
        requireNoFailure();
        return listening;
    }

    /** Whether the listener has been told of every step that the peer has taken by now. */
    public boolean hasCaughtUp() throws IOException {
        return isListening() && placeNow().equals(place);
    }

    /** The peer's disk has been replaced, so its stream cannot be resumed. */
    void forgetPlace() {
        Patience.await("the stream of a dead peer ends", () -> !isListening());
        place = null;
    }

    void close() {
        thread.interrupt();
    }

    private void requireNoFailure() {
        if (failure != null) {
            throw new AssertionError("the stream of " + api.peer().name() + " is unreadable: " + failure, failure);
        }
    }

    private void follow() {
        while (true) {
            try {
                String after = place;
                listen(after == null ? startOver() : after);
            } catch (IOException _) {
                // The peer is down or recovering.
            } finally {
                listening = false;
            }
            Patience.sleep(RETRY_MS);
        }
    }

    /** A snapshot does not say where in the stream it is, but it must be there if the stream stood still around it. */
    private String startOver() throws IOException {
        while (true) {
            String before = placeNow();
            Tables tables = api.read();
            if (before.equals(placeNow())) {
                listener.startedOver(api.peer().name(), tables);
                place = before;
                return before;
            }
        }
    }

    private String placeNow() throws IOException {
        HttpResponse<InputStream> response = open(api.changes());
        response.body().close();
        return response.headers().firstValue(LAST_EVENT_ID).orElseThrow();
    }

    private void listen(String after) throws IOException {
        InputStream body = open(api.changes().header(LAST_EVENT_ID, after)).body();
        try (BufferedReader lines = new BufferedReader(new InputStreamReader(body, UTF_8))) {
            listening = true;
            String id = after;
            String data = "";
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                if (line.startsWith("id:")) {
                    id = line.substring("id:".length()).strip();
                } else if (line.startsWith("data:")) {
                    data = line.substring("data:".length());
                } else if (line.isEmpty() && !data.isEmpty()) {
                    listener.stepped(api.peer().name(), ApiJson.step(api.peer(), ++steps, JSON.readTree(data)));
                    place = id;
                    data = "";
                }
            }
        }
    }

    private HttpResponse<InputStream> open(HttpRequest.Builder request) throws IOException {
        HttpResponse<InputStream> response;
        try {
            response = HTTP.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException(e);
        }
        if (response.statusCode() != 200) {
            response.body().close();
            if (response.statusCode() == 410) {
                place = null;
            }
            throw new IOException("the stream answered " + response.statusCode());
        }
        return response;
    }
}
