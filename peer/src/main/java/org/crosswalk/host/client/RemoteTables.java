package org.crosswalk.host.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.crosswalk.host.json.Json;
import org.crosswalk.host.json.ValueJson;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * A peer's tables, read and edited through its API in values instead of JSON.
 *
 * @param patience for how long a transaction is sent again while the peer is busy or its answer is lost
 * @param reason goes into the history with each transaction
 */
public record RemoteTables(
        Peer peer,
        PeerClient client,
        Duration patience,
        @Nullable String reason) {
    public static final int MAX_EDITS = 100_000;

    /** How many ids one call reserves, which keeps the peer's turn short. */
    public static final int MAX_IDS = 10_000;

    /** The same for births. */
    public static final int MAX_BIRTHS = 500;

    private static final Duration PAUSE = Duration.ofMillis(250);

    public RemoteTables(Peer peer, PeerClient client) {
        this(peer, client, Duration.ofSeconds(30));
    }

    public RemoteTables(Peer peer, PeerClient client, Duration patience) {
        this(peer, client, patience, null);
    }

    public RemoteTables because(@Nullable String why) {
        return new RemoteTables(peer, client, patience, why);
    }

    public Table table(String name) {
        Table table = peer.tables().get(name.toLowerCase(Locale.ROOT));
        if (table == null) {
            throw new IllegalArgumentException(peer.name() + " has no table " + name + "; it has "
                    + String.join(", ", peer.tables().keySet()));
        }
        return table;
    }

    public Answer query(String sql) throws IOException {
        return query(sql, List.of());
    }

    public Answer query(String sql, List<Step.Change> pending) throws IOException {
        return query(List.of(sql), pending).getFirst();
    }

    /** Answers on one snapshot, as if the pending changes were made. */
    public List<Answer> query(List<String> queries, List<Step.Change> pending) throws IOException {
        return query(queries, pending, false);
    }

    /** The same for answers of which edits are made. No cell that the token may not read passes for a NULL. */
    public List<Answer> queryForEdit(List<String> queries, List<Step.Change> pending) throws IOException {
        try {
            return query(queries, pending, true);
        } catch (ApiException e) {
            // The commands may be upgraded before their peer is.
            if (e.status() == 400 && String.valueOf(e.getMessage()).contains("unknown field 'for_edit'")) {
                return query(queries, pending);
            }
            throw e;
        }
    }

    private List<Answer> query(List<String> queries, List<Step.Change> pending, boolean isForEdit) throws IOException {
        byte[] request = Json.bytes(out -> {
            out.writeStartObject();
            Json.writeStrings(out, "sql", queries);
            if (isForEdit) {
                out.writeBooleanField("for_edit", true);
            }
            out.writeObjectFieldStart("pending");
            for (var table : pending.stream()
                    .collect(groupingBy(change -> change.table().name()))
                    .entrySet()) {
                out.writeArrayFieldStart(table.getKey());
                for (Step.Change change : table.getValue()) {
                    write(out, change);
                }
                out.writeEndArray();
            }
            out.writeEndObject();
            out.writeEndObject();
        });
        return client.send("POST", "/v1/query", request)
                .path("results")
                .valueStream()
                .map(Answer::of)
                .toList();
    }

    /** What {@code /v1/why} says of a row. */
    public JsonNode why(Table table, List<Value> key) throws IOException {
        byte[] json = Json.bytes(out -> ValueJson.writeKey(out, table, key));
        return client.why(table.name(), new String(json, UTF_8));
    }

    /** See {@link Edit.Expect#birth}. It leaves out the keys that have no row, or none that the peer can name so. */
    public Map<List<Value>, Long> births(Table table, Collection<List<Value>> keys) throws IOException {
        Map<List<Value>, Long> births = new HashMap<>();
        for (List<List<Value>> some : Iterables.partition(keys, MAX_BIRTHS)) {
            JsonNode found = birthsOf(table, some);
            for (int i = 0; i < some.size(); i++) {
                if (found.path(i).isTextual()) {
                    births.put(some.get(i), Long.parseUnsignedLong(found.path(i).asText(), 16));
                }
            }
        }
        return births;
    }

    private JsonNode birthsOf(Table table, List<List<Value>> keys) throws IOException {
        byte[] request = Json.bytes(out -> {
            out.writeStartObject();
            out.writeStringField("table", table.name());
            out.writeArrayFieldStart("keys");
            for (List<Value> key : keys) {
                ValueJson.writeKey(out, table, key);
            }
            out.writeEndArray();
            out.writeEndObject();
        });
        try {
            return client.send("POST", "/v1/births", request).path("births");
        } catch (ApiException e) {
            // The commands may be upgraded before their peer is. To a person, that calls an unknown path forbidden.
            if (e.status() != 404 && e.status() != 403) {
                throw e;
            }
            return MissingNode.getInstance();
        }
    }

    /** Up to {@link #MAX_IDS} new ids for a generated column. */
    public List<Value> reserveIds(Table table, int column, int count) throws IOException {
        byte[] request = Json.bytes(out -> {
            out.writeStartObject();
            out.writeStringField("table", table.name());
            out.writeStringField("column", table.columns().get(column).name());
            out.writeNumberField("count", count);
            out.writeEndObject();
        });
        return client.send("POST", "/v1/ids", request)
                .path("ids")
                .valueStream()
                .map(Answer::value)
                .toList();
    }

    /**
     * Commits the edits once, and returns the transaction's id. After any exception but {@link
     * UnknownOutcomeException}, nothing is committed.
     */
    public String commit(List<Edit> edits) throws IOException {
        byte[] request = Json.bytes(out -> write(out, UUID.randomUUID().toString(), reason, edits));
        long startNs = System.nanoTime();
        boolean mayHaveArrived = false;
        while (true) {
            try {
                return client.commit(request).path("transaction").asText();
            } catch (IOException e) {
                // Only a 409 comes after the peer has looked for an earlier try.
                boolean refused = e instanceof ApiException answer
                        && (mayHaveArrived ? answer.status() == 409 : answer.status() < 500);
                boolean unreached = e.getCause() instanceof ConnectException;
                if (refused || (unreached && !mayHaveArrived)) {
                    throw e;
                }
                mayHaveArrived |= !(e instanceof ApiException answer
                        && List.of("overloaded", "recovering").contains(answer.code()));
                if (System.nanoTime() - startNs > patience.toNanos()
                        || Thread.currentThread().isInterrupted()) {
                    throw mayHaveArrived ? new UnknownOutcomeException(e) : e;
                }
                LockSupport.parkNanos(PAUSE.toNanos());
            }
        }
    }

    private static void write(JsonGenerator out, Step.Change change) throws IOException {
        out.writeStartObject();
        out.writeFieldName("key");
        ValueJson.writeKey(out, change.table(), change.key());
        if (change.row() != null) {
            out.writeFieldName("row");
            ValueJson.writeRow(out, change.table(), change.row());
        }
        out.writeEndObject();
    }

    /** The body of a transaction with this id. */
    public static void write(JsonGenerator out, String id, @Nullable String reason, List<Edit> edits)
            throws IOException {
        write(out, id, reason, Edit.Terms.USUAL, edits);
    }

    public static void write(JsonGenerator out, String id, @Nullable String reason, Edit.Terms terms, List<Edit> edits)
            throws IOException {
        out.writeStartObject();
        out.writeStringField("id", id);
        if (terms.orHold()) {
            out.writeBooleanField("or_hold", true);
        }
        if (terms.more() instanceof Boolean more) {
            out.writeBooleanField("more", more);
        }
        if (terms.keysAsOf() instanceof Long step) {
            out.writeNumberField("keys_as_of", step);
        }
        if (!terms.after().isEmpty()) {
            out.writeStringField("after", terms.after().getLast());
        }
        if (terms.waitedMs() > 0) {
            out.writeNumberField("waited_ms", terms.waitedMs());
        }
        if (reason != null) {
            out.writeStringField("reason", reason);
        }
        out.writeArrayFieldStart("edits");
        for (Edit edit : edits) {
            EditJson.write(out, edit);
        }
        out.writeEndArray();
        out.writeEndObject();
    }
}
