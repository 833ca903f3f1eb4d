package org.crosswalk.lab.process;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.crosswalk.host.client.EditJson;
import org.crosswalk.host.json.Json;
import org.crosswalk.host.json.ValueJson;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** The client's side of the API's JSON: it writes edits, and reads rows, steps and holds. */
final class ApiJson {
    private ApiJson() {}

    static byte[] transaction(@Nullable String id, List<Edit> edits) {
        return Json.bytes(out -> {
            out.writeStartObject();
            if (id != null) {
                out.writeStringField("id", id);
            }
            out.writeArrayFieldStart("edits");
            for (Edit edit : edits) {
                EditJson.write(out, edit);
            }
            out.writeEndArray();
            out.writeEndObject();
        });
    }

    static Step step(Peer peer, long number, JsonNode event) throws IOException {
        List<Step.Change> changes = new ArrayList<>();
        for (JsonNode change : event.required("changes")) {
            Table table = table(peer, change);
            JsonNode row = change.required("row");
            changes.add(new Step.Change(table, key(table, change), row.isNull() ? null : row(table, row)));
        }
        return new Step(
                number,
                event.required("transactions")
                        .valueStream()
                        .map(JsonNode::asText)
                        .toList(),
                changes);
    }

    static Hold hold(Peer peer, JsonNode hold) throws IOException {
        Table table = table(peer, hold);
        return new Hold(
                hold.required("transaction").asText(),
                hold.required("reason").asText(),
                hold.required("message").asText(),
                table,
                // A transaction that waits for a peer may have no row to name.
                hold.required("key").isEmpty() ? List.of() : key(table, hold),
                "");
    }

    /** From an object by column name, or an array in the schema's order. */
    static List<Value> row(Table table, JsonNode cells) throws IOException {
        List<Value> row = new ArrayList<>();
        for (Table.Column column : table.columns()) {
            row.add(value(cells.isArray() ? cells.required(row.size()) : cells.required(column.name()), column.type()));
        }
        return row;
    }

    /** A cell of a query's answer, whose type only its JSON tells. */
    static Value value(JsonNode cell) throws IOException {
        Type.Kind other = cell.isBoolean() ? Type.Kind.BOOLEAN : Type.Kind.TEXT;
        return value(cell, Type.of(cell.isNumber() ? Type.Kind.DECIMAL : other));
    }

    private static Value value(JsonNode cell, Type type) throws IOException {
        try (JsonParser in = cell.traverse()) {
            in.nextToken();
            return ValueJson.read(in, type);
        }
    }

    private static Table table(Peer peer, JsonNode owner) {
        return Objects.requireNonNull(peer.tables().get(owner.required("table").asText()));
    }

    private static List<Value> key(Table table, JsonNode owner) throws IOException {
        List<Value> key = new ArrayList<>();
        for (int position : table.key()) {
            Table.Column column = table.columns().get(position);
            key.add(value(owner.required("key").required(column.name()), column.type()));
        }
        return key;
    }
}
