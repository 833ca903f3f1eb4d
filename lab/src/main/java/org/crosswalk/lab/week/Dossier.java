package org.crosswalk.lab.week;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.json.ValueJson;
import org.crosswalk.lab.faults.Mirror;
import org.crosswalk.lab.sim.Constraints;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * All that one peer showed: its tables at the start, each step, and the holds and a fingerprint of each read. A read
 * must equal the tables after some step, and no earlier one than the stream had told of, so what holds for the steps
 * holds for the reads.
 *
 * <p>A stream that cannot be resumed, as after the loss of a disk, leaves a gap. The next read is kept whole, and all
 * that happened up to it counts as one step.
 */
final class Dossier {
    @SuppressWarnings("ArrayRecordComponent")
    record Event(byte[] json, long nanos) {}

    private record Read(int stepsBefore, int stepsAfter, long fingerprint, Listing holds) {}

    private record Listing(int stepsBefore, long begunNanos, Set<String> held) {}

    /** The stream broke after {@code brokeAt} steps, and was last opened after {@code openedAt}. */
    private record Gap(int brokeAt, int openedAt) {}

    private record Bridge(Gap gap, Read read, List<Step.Change> rows, long nanos) {}

    private static final ObjectReader JSON = Peers.JSON.reader(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
    private static final Duration READ_LIMIT = Duration.ofSeconds(60);
    private static final int PAGE_ROWS = 100_000;

    final Campus campus;

    private final Peer peer;
    private final Peers peers;
    private final PeerClient client;
    private final List<Event> steps = new ArrayList<>();
    private final List<Read> reads = new ArrayList<>();
    private final List<Bridge> bridges = new ArrayList<>();
    private List<Step.Change> start = List.of();
    private volatile @Nullable Gap openGap;
    private volatile int pagesOfLargestTable = 1;

    Dossier(Campus campus, Peer peer, Peers peers) {
        this.campus = campus;
        this.peer = peer;
        this.peers = peers;
        client = peers.at(campus.index()).withTimeout(READ_LIMIT);
    }

    void begin() throws IOException {
        start = query();
    }

    void read() throws IOException {
        Gap gap = openGap;
        int stepsBefore = steps();
        long begunNanos = System.nanoTime();
        // The holds come first, so that the rows tell by which step they were listed.
        Set<String> held = Set.copyOf(peers.held(campus.index()).keySet());
        int stepsBeforeRows = steps();
        List<Step.Change> rows = query();
        long fingerprint = rows.stream().mapToLong(Mirror::fingerprint).sum();
        synchronized (this) {
            Read read =
                    new Read(stepsBeforeRows, steps.size(), fingerprint, new Listing(stepsBefore, begunNanos, held));
            reads.add(read);
            if (gap != null && gap.equals(openGap)) {
                bridges.add(new Bridge(gap, read, rows, System.nanoTime()));
                openGap = null;
            }
        }
    }

    synchronized void step(byte[] json) {
        steps.add(new Event(json, System.nanoTime()));
    }

    synchronized void gap() {
        Gap earlier = openGap;
        openGap = new Gap(earlier == null ? steps.size() : earlier.brokeAt(), steps.size());
        // The gap takes a number of its own, so that it never shares one with a step.
        step("{\"transactions\":[],\"changes\":[],\"gap\":true}".getBytes(StandardCharsets.UTF_8));
    }

    boolean hasOpenGap() {
        return openGap != null;
    }

    synchronized List<Event> events() {
        return List.copyOf(steps);
    }

    synchronized int steps() {
        return steps.size();
    }

    synchronized int reads() {
        return reads.size();
    }

    synchronized int gaps() {
        return bridges.size();
    }

    /** Judges the schema and the reads. */
    synchronized Timeline replay(Consumer<Breach> found) throws IOException {
        Replay replay = new Replay(peer, campus.family(), found);
        replay.step(0, List.of(), start);
        List<Read> judged = new ArrayList<>(reads);
        int done = 0;
        for (int index = 0; index < bridges.size(); index++) {
            Bridge bridge = bridges.get(index);
            int brokeAt = bridge.gap().brokeAt();
            take(done, brokeAt, replay);
            int limit =
                    index + 1 < bridges.size() ? bridges.get(index + 1).gap().brokeAt() : steps.size();
            int place = placeOf(bridge, limit);
            List<String> named = new ArrayList<>();
            for (Event event : steps.subList(brokeAt, place)) {
                named.addAll(transactions(JSON.readTree(event.json())));
            }
            replay.leap(place, named, bridge.rows());
            replay.timeline.gap(place, bridge.nanos());
            judged.removeIf(
                    read -> read.stepsAfter() >= brokeAt && read.stepsBefore() <= place && !read.equals(bridge.read()));
            done = place;
        }
        Gap unbridged = openGap;
        take(done, unbridged == null ? steps.size() : unbridged.brokeAt(), replay);
        for (Read read : judged) {
            int step = replay.lastStepWith(read.fingerprint());
            if (step < read.stepsBefore()) {
                found.accept(new Breach(
                        Breach.Kind.READ,
                        "%s: a read begun after step %d of %d gave the tables of %s"
                                .formatted(
                                        peer.name(),
                                        read.stepsBefore(),
                                        steps.size(),
                                        step < 0 ? "no step" : "step " + step)));
            } else {
                Listing holds = read.holds();
                replay.timeline.looks.add(
                        new Timeline.Look(holds.stepsBefore(), step, holds.begunNanos(), holds.held()));
            }
        }
        return replay.timeline;
    }

    private void take(int done, int until, Replay replay) throws IOException {
        for (int index = done; index < until; index++) {
            JsonNode step = JSON.readTree(steps.get(index).json());
            replay.step(index + 1, transactions(step), changes(step));
        }
    }

    /** A read does not say where in the stream it is: it is after the last step that leaves no row unlike it. */
    private int placeOf(Bridge bridge, int limit) throws IOException {
        Map<Step.Change, Step.Change> read = new HashMap<>();
        bridge.rows().forEach(row -> read.put(removalOf(row), row));
        Set<Step.Change> unlike = new HashSet<>();
        int place = bridge.gap().openedAt() + 1;
        for (int index = place; index < limit; index++) {
            for (Step.Change change : changes(JSON.readTree(steps.get(index).json()))) {
                Step.Change key = removalOf(change);
                if (change.equals(read.getOrDefault(key, key))) {
                    unlike.remove(key);
                } else {
                    unlike.add(key);
                }
            }
            place = unlike.isEmpty() ? index + 1 : place;
        }
        return place;
    }

    private static Step.Change removalOf(Step.Change change) {
        return new Step.Change(change.table(), change.key(), null);
    }

    private static List<String> transactions(JsonNode step) {
        return step.required("transactions").valueStream().map(JsonNode::asText).toList();
    }

    private List<Step.Change> query() throws IOException {
        List<Table> tables = List.copyOf(peer.tables().values());
        int pages = pagesOfLargestTable;
        JsonNode results = client.query(tables.stream()
                .flatMap(table -> IntStream.range(0, pages).mapToObj(page -> pageOf(table, page)))
                .toList());
        List<Step.Change> rows = new ArrayList<>();
        for (int index = 0; index < results.size(); index++) {
            Table table = tables.get(index / pages);
            if (index % pages == pages - 1
                    && results.required(index).required("rows").size() == PAGE_ROWS) {
                pagesOfLargestTable = pages + 1;
                return query();
            }
            for (JsonNode cells : results.required(index).required("rows")) {
                List<Value> row = row(table, cells);
                rows.add(new Step.Change(table, Constraints.project(row, table.key()), row));
            }
        }
        return rows;
    }

    /** The statements of one request read one snapshot, in which the order of a table's rows does not change. */
    private static String pageOf(Table table, int page) {
        return "SELECT * FROM %s LIMIT %d OFFSET %d".formatted(table.name(), PAGE_ROWS, page * PAGE_ROWS);
    }

    private List<Step.Change> changes(JsonNode step) throws IOException {
        List<Step.Change> changes = new ArrayList<>();
        for (JsonNode change : step.required("changes")) {
            Table table = table(change.required("table").asText());
            JsonNode row = change.required("row");
            changes.add(new Step.Change(
                    table, cells(table, table.key(), change.required("key")), row.isNull() ? null : row(table, row)));
        }
        return changes;
    }

    private static List<Value> row(Table table, JsonNode cells) throws IOException {
        return cells(table, IntStream.range(0, table.columns().size()).boxed().toList(), cells);
    }

    private static List<Value> cells(Table table, List<Integer> positions, JsonNode cells) throws IOException {
        List<Value> values = new ArrayList<>(positions.size());
        for (int position : positions) {
            Table.Column column = table.columns().get(position);
            try (JsonParser in =
                    (cells.isArray() ? cells.required(position) : cells.required(column.name())).traverse()) {
                in.nextToken();
                values.add(ValueJson.read(in, column.type()));
            }
        }
        return values;
    }

    private Table table(String name) {
        return Objects.requireNonNull(peer.tables().get(name));
    }
}
