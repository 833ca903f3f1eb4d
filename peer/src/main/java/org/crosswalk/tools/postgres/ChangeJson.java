package org.crosswalk.tools.postgres;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.crosswalk.host.client.Answer;
import org.crosswalk.host.json.Json;
import org.crosswalk.host.json.ValueJson;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Commits as they are stored in PostgreSQL: by the columns' names and without NULLs, so that people can read them. */
final class ChangeJson {
    static final ObjectMapper JSON =
            new ObjectMapper(Json.FACTORY.copy()).enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

    private ChangeJson() {}

    static String write(List<? extends Collection<RowChange>> commits) {
        return new String(
                Json.bytes(out -> {
                    out.writeStartArray();
                    for (Collection<RowChange> commit : commits) {
                        out.writeStartArray();
                        for (RowChange change : commit) {
                            write(out, change);
                        }
                        out.writeEndArray();
                    }
                    out.writeEndArray();
                }),
                StandardCharsets.UTF_8);
    }

    private static void write(JsonGenerator out, RowChange change) throws IOException {
        Table table = change.shared().table();
        out.writeStartObject();
        out.writeStringField("table", table.name());
        out.writeFieldName("key");
        ValueJson.writeKey(out, table, change.key().values());
        if (change.formerKey() != null) {
            out.writeFieldName("former_key");
            ValueJson.writeKey(out, table, change.formerKey().values());
        }
        if (change.isReplacement()) {
            out.writeBooleanField("replaced", true);
        }
        write(out, "before", table, change.before());
        write(out, "after", table, change.after());
        out.writeEndObject();
    }

    private static void write(JsonGenerator out, String field, Table table, @Nullable List<Value> row)
            throws IOException {
        if (row != null) {
            ValueJson.writeCells(
                    out, field, table, SharedTable.cells(row, column -> !(row.get(column) instanceof Value.Null)));
        }
    }

    static List<List<RowChange>> read(String text, Installation installation) throws IOException {
        List<List<RowChange>> commits = new ArrayList<>();
        try (JsonParser in = JSON.createParser(text)) {
            in.nextToken();
            while (in.nextToken() == JsonToken.START_ARRAY) {
                commits.add(new ArrayList<>());
                while (in.nextToken() == JsonToken.START_OBJECT) {
                    commits.getLast().add(change(JSON.readTree(in), "after", installation));
                }
            }
        }
        return commits;
    }

    /** Also a change in the peer's stream, which has no row before and another name for the one after. */
    static RowChange change(JsonNode change, String after, Installation installation) throws IOException {
        SharedTable shared = installation.tables().get(change.path("table").asText());
        if (shared == null) {
            throw new IOException("the network's folder has no table " + change.path("table"));
        }
        return new RowChange(
                shared,
                key(shared, change.path("key")),
                row(shared, change.path("before")),
                row(shared, change.path(after)),
                change.has("former_key") ? key(shared, change.path("former_key")) : null,
                change.has("replaced"));
    }

    private static RowKey key(SharedTable shared, JsonNode cells) {
        return new RowKey(shared.table().name(), values(shared, shared.key(), cells));
    }

    private static @Nullable List<Value> row(SharedTable shared, JsonNode cells) {
        return cells.isObject() ? values(shared, shared.all(), cells) : null;
    }

    private static List<Value> values(SharedTable shared, List<Integer> positions, JsonNode cells) {
        return positions.stream()
                .map(shared.table().columns()::get)
                .map(column -> column.type().fitOrKeep(Answer.value(cells.path(column.name()))))
                .toList();
    }
}
