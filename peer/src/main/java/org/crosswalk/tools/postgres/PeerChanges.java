package org.crosswalk.tools.postgres;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** The peer's stream of changes. A thread reads it at all times, since the peer keeps only its latest steps. */
final class PeerChanges implements AutoCloseable {
    /** With its cascades, a transaction of the peer's changes up to so many rows for each edit. */
    private static final int ROWS_FOR_AN_EDIT = 3;

    private static final Duration SILENCE = Duration.ofMinutes(2);

    /** More has changed than is kept, here or at the peer, so all rows have to be compared. */
    static final class GapException extends IOException {
        private static final long serialVersionUID = 1;
    }

    /** What is under a key after a step, and the births of the rows that have left it and come to it. */
    record Row(
            SharedTable shared,
            RowKey key,
            @Nullable List<Value> values,
            @Nullable String left,
            @Nullable String came) {}

    record Step(List<String> transactions, List<Row> rows) {}

    private record Event(
            String id, Step step, int weight, @Nullable IOException failure) {}

    private final PeerClient client;
    private final Installation installation;
    private final InputStream stream;
    private final Thread reader;
    private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
    private final AtomicInteger queuedWeight = new AtomicInteger();
    private String place;

    /** @param after an event's id */
    PeerChanges(PeerClient client, Installation installation, String after) throws IOException {
        this.client = client;
        this.installation = installation;
        place = after;
        stream = client.changesWithBirths(after);
        reader = Thread.ofPlatform().daemon().name("changes").start(this::readEvents);
    }

    static int mostRows(Installation installation) {
        return ROWS_FOR_AN_EDIT * installation.mostRows();
    }

    String place() {
        return place;
    }

    /** The steps since the last call, up to the latest at least. */
    List<Step> read() throws IOException, InterruptedException {
        String head = client.lastEventId();
        return readWhile(() -> !place.equals(head) && !isAfter(place, head));
    }

    /** The same without asking the peer for the latest. */
    List<Step> readArrived() throws IOException, InterruptedException {
        return readWhile(() -> !events.isEmpty());
    }

    long step() {
        return Long.parseLong(place.substring(place.indexOf('-') + 1));
    }

    private List<Step> readWhile(BooleanSupplier isBehind) throws IOException, InterruptedException {
        List<Step> steps = new ArrayList<>();
        while (isBehind.getAsBoolean()) {
            Event event = events.poll(SILENCE.toSeconds(), TimeUnit.SECONDS);
            if (event == null) {
                throw new IOException("the peer's stream of changes is silent");
            }
            if (event.failure() != null) {
                throw event.failure();
            }
            queuedWeight.addAndGet(-event.weight());
            steps.add(event.step());
            place = event.id();
        }
        return steps;
    }

    /** An id is a series and a step. Those of different series have no order. */
    static boolean isAfter(String place, String id) {
        int dash = id.indexOf('-') + 1;
        return place.regionMatches(0, id, 0, dash)
                && Long.parseLong(place.substring(dash)) > Long.parseLong(id.substring(dash));
    }

    /** A peer that has been away may have lost commits, which must be sent again before any later one. */
    void requireUnbroken() throws IOException {
        for (Event event : reader.isAlive() ? List.<Event>of() : events) {
            if (event.failure() != null && !(event.failure() instanceof GapException)) {
                throw event.failure();
            }
        }
    }

    private void readEvents() {
        try (stream) {
            Lines lines = new Lines(stream);
            String id = "";
            Step step = new Step(List.of(), List.of());
            while (true) {
                switch (new String(lines.next().readNBytes(4), StandardCharsets.UTF_8)) {
                    case "id: " -> id = new String(lines.readAllBytes(), StandardCharsets.UTF_8);
                    case "data" -> {
                        lines.skipNBytes(1);
                        step = readStep(lines);
                    }
                    case "" -> {
                        events.add(new Event(
                                id,
                                step,
                                step.rows().stream()
                                        .mapToInt(PeerChanges::weight)
                                        .sum(),
                                null));
                        step = new Step(List.of(), List.of());
                    }
                    default -> {}
                }
            }
        } catch (IOException e) {
            events.add(new Event(
                    "",
                    new Step(List.of(), List.of()),
                    0,
                    e instanceof GapException
                            ? e
                            : new IOException("the peer's stream of changes has ended: " + e.getMessage(), e)));
        }
    }

    private static int weight(Row row) {
        return (int) RowChange.weight(row.values());
    }

    private Step readStep(InputStream line) throws IOException {
        Step step = new Step(new ArrayList<>(), new ArrayList<>());
        try (JsonParser in = ChangeJson.JSON.createParser(line)) {
            in.nextToken();
            for (String field = in.nextFieldName(); field != null; field = in.nextFieldName()) {
                in.nextToken();
                switch (field) {
                    case "transactions" -> step.transactions().addAll(List.of(in.readValueAs(String[].class)));
                    case "changes" -> {
                        while (in.nextToken() == JsonToken.START_OBJECT) {
                            step.rows().add(readRow(ChangeJson.JSON.readTree(in)));
                        }
                    }
                    default -> in.skipChildren();
                }
            }
        }
        return step;
    }

    private Row readRow(JsonNode change) throws IOException {
        SharedTable shared = installation.tables().get(change.path("table").asText());
        if (shared == null) {
            throw new IOException("the network's folder has no table " + change.path("table"));
        }
        Row row = new Row(
                shared,
                new RowKey(shared.table().name(), ChangeJson.values(shared, shared.key(), change.path("key"))),
                ChangeJson.row(shared, change.path("row")),
                change.path("left").textValue(),
                change.path("came").textValue());
        if (row.values() != null
                && !Iterators.elementsEqual(
                        change.path("row").fieldNames(),
                        Lists.transform(row.shared().table().columns(), Table.Column::name)
                                .iterator())) {
            throw new GapException();
        }
        if (queuedWeight.addAndGet(weight(row)) > mostRows(installation)) {
            throw new GapException();
        }
        return row;
    }

    /** Ends at the end of each line, until it is told to go on. A line may be too long to be kept whole. */
    private static final class Lines extends InputStream {
        private final InputStream source;
        private final byte[] buffer = new byte[64 << 10];
        private int position;
        private int limit;
        private boolean isAtEnd = true;

        Lines(InputStream source) {
            this.source = source;
        }

        Lines next() throws IOException {
            while (!isAtEnd) {
                var _ = read();
            }
            isAtEnd = false;
            return this;
        }

        @Override
        public int read() throws IOException {
            while (!isAtEnd && position >= limit) {
                position = 0;
                limit = source.read(buffer);
                if (limit < 0) {
                    throw new IOException("the peer has closed it");
                }
            }
            isAtEnd = isAtEnd || buffer[position++] == '\n';
            return isAtEnd ? -1 : Byte.toUnsignedInt(buffer[position - 1]);
        }

        /** The inherited one would swallow a failure. */
        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
            for (int count = 0; count < length; count++) {
                int next = read();
                if (next < 0) {
                    return count == 0 ? -1 : count;
                }
                into[offset + count] = (byte) next;
            }
            return length;
        }
    }

    @Override
    public void close() throws IOException {
        reader.interrupt();
        stream.close();
    }
}
