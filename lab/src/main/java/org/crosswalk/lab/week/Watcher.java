package org.crosswalk.lab.week;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import org.crosswalk.client.ApiException;
import org.jspecify.annotations.Nullable;

/** Follows every peer's stream of changes, polls for the holds that are expected, and tells the tracker. */
final class Watcher implements AutoCloseable {
    private static final Duration HOLD_POLL = Duration.ofMillis(50);

    /** How many rows all the steps have changed. */
    final LongAdder changedRows = new LongAdder();

    private final Peers peers;
    private final Tracker tracker;
    private final Report report;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    /** Every stream is open when this returns. */
    Watcher(Consortium consortium, Peers peers, Tracker tracker, Report report) throws IOException {
        this.peers = peers;
        this.tracker = tracker;
        this.report = report;
        for (Campus campus : consortium.campuses()) {
            InputStream stream = peers.at(campus.index()).changes(null);
            threads.execute(() -> follow(campus, stream));
        }
        threads.execute(this::pollHolds);
    }

    private void follow(Campus campus, InputStream first) {
        String ownPrefix = campus.name() + ":";
        String lastEvent = null;
        InputStream stream = first;
        while (stream != null) {
            try (var lines = new BufferedReader(new InputStreamReader(stream, UTF_8))) {
                String event = lastEvent;
                for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                    if (line.startsWith("id:")) {
                        event = line.substring("id:".length()).strip();
                    } else if (line.startsWith("data:")) {
                        step(campus, ownPrefix, line.substring("data:".length()));
                    } else if (line.isEmpty()) {
                        lastEvent = event;
                    }
                }
            } catch (IOException _) {
                // The peer was killed, or this thread was interrupted. Reopening tells which.
            }
            stream = reopen(campus, lastEvent);
        }
    }

    private @Nullable InputStream reopen(Campus campus, @Nullable String lastEvent) {
        while (pause(Peers.RETRY_PAUSE)) {
            try {
                return peers.at(campus.index()).changes(lastEvent);
            } catch (IOException problem) {
                if (problem instanceof ApiException api && api.status() == 410) {
                    report.line("  " + campus.name() + " cannot resume its stream: " + problem.getMessage());
                    return null;
                }
            }
        }
        return null;
    }

    /** The rows are skipped, not built: they are checked at the end, and here they would cost most of the driver's time. */
    private void step(Campus campus, String ownPrefix, String json) throws IOException {
        long now = System.nanoTime();
        try (JsonParser parser = Peers.JSON.createParser(json)) {
            parser.nextToken();
            for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
                parser.nextToken();
                if (field.equals("transactions")) {
                    for (String id = parser.nextTextValue(); id != null; id = parser.nextTextValue()) {
                        if (!id.startsWith(ownPrefix)) {
                            tracker.shown(id, campus.index(), now);
                        }
                    }
                } else if (field.equals("changes")) {
                    while (parser.nextToken() == JsonToken.START_OBJECT) {
                        parser.skipChildren();
                        changedRows.increment();
                    }
                } else {
                    parser.skipChildren();
                }
            }
        }
    }

    private void pollHolds() {
        while (pause(HOLD_POLL)) {
            tracker.expectingHolds().stream().forEach(this::pollHolds);
        }
    }

    private void pollHolds(int campus) {
        try {
            peers.held(campus).forEach((id, hold) -> {
                if (hold.path("reason").asText().equals("check")) {
                    tracker.held(id, campus, System.nanoTime());
                }
            });
        } catch (IOException _) {
            // A peer that is away is asked again in the next round, and its clock keeps running.
        }
    }

    /** Returns false once the watcher is closed. */
    private boolean pause(Duration time) {
        try {
            Thread.sleep(time);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return !threads.isShutdown();
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
