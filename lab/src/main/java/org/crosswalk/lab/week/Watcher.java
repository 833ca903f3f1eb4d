package org.crosswalk.lab.week;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Follows every peer's stream of changes, polls for the holds that are expected, and tells the tracker. */
final class Watcher implements AutoCloseable {
    private static final int HOLD_POLL_MS = 50;

    /** How many rows all the steps have changed. */
    final LongAdder changedRows = new LongAdder();

    /** When each campus last showed another's transaction, by {@link System#nanoTime}. */
    final Map<Campus, Long> lastArrivals = new ConcurrentHashMap<>();

    private final Peers peers;
    private final Tracker tracker;
    private final EventLoopGroup loops = Peers.eventLoops();
    private final ScheduledExecutorService poller = Executors.newSingleThreadScheduledExecutor();

    Watcher(Peers peers, Tracker tracker) {
        this.peers = peers;
        this.tracker = tracker;
    }

    /** Every stream is open when this returns. */
    void start(Consortium consortium, @Nullable Audit audit) throws IOException, InterruptedException {
        List<EventStream> streams = new ArrayList<>();
        for (Campus campus : consortium.campuses()) {
            String ownPrefix = campus.name() + ":";
            EventStream.Listener listener = json -> {
                if (audit != null) {
                    audit.step(campus, json);
                }
                step(campus, ownPrefix, json);
            };
            streams.add(new EventStream(peers.endpoint(campus), loops, listener, () -> {
                if (audit != null) {
                    audit.gap(campus);
                }
            }));
        }
        streams.forEach(EventStream::connect);
        for (EventStream stream : streams) {
            Parallel.await(stream.open);
        }
        var _ = poller.scheduleWithFixedDelay(this::pollHolds, 0, HOLD_POLL_MS, TimeUnit.MILLISECONDS);
    }

    void pollHolds() {
        tracker.expectingHolds().stream().forEach(this::pollHolds);
    }

    /** The rows are skipped, not built: they are checked at the end, and would cost most of the driver's time here. */
    private void step(Campus campus, String ownPrefix, byte[] json) throws IOException {
        long now = System.nanoTime();
        try (JsonParser parser = Peers.JSON.createParser(json)) {
            parser.nextToken();
            for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
                parser.nextToken();
                if (field.equals("transactions")) {
                    for (String id = parser.nextTextValue(); id != null; id = parser.nextTextValue()) {
                        if (!id.startsWith(ownPrefix)) {
                            tracker.shown(id, campus.index(), now);
                            lastArrivals.put(campus, now);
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

    @Override
    public void close() {
        poller.shutdownNow();
        Peers.stop(loops);
    }
}
