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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.host.client.Answer;
import org.crosswalk.host.json.Json;
import org.crosswalk.host.json.ValueJson;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Commits as they are stored in PostgreSQL: by the columns' names and without NULLs, so that people can read them. */
final class ChangeJson {
    static final ObjectMapper JSON =
            new ObjectMapper(Json.FACTORY.copy()).enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

    private ChangeJson() {}

    static String write(List<List<RowChange>> commits) {
        return new String(
                Json.bytes(out -> {
                    out.writeStartArray();
                    for (List<RowChange> commit : commits) {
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
        // A later renaming leaves these as they are.
        if (!table.name().equals(table.stored().name())) {
            out.writeStringField("first_name", table.stored().name());
        }
        if (table.columns().stream().anyMatch(column -> !column.name().equals(column.firstName()))) {
            out.writeObjectFieldStart("renamed");
            for (Table.Column column : table.columns()) {
                out.writeStringField(column.firstName(), column.name());
            }
            out.writeEndObject();
        }
        if (!change.isUpdate() && change.birth() != null) {
            out.writeStringField("birth", change.birth());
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

    /** Leaves out the tables that are no longer shared. */
    static List<Changes> read(String text, Installation installation) throws IOException {
        Map<String, SharedTable> tables = new HashMap<>(installation.tables());
        installation
                .tables()
                .values()
                .forEach(shared -> tables.put(shared.table().stored().name(), shared));
        List<Changes> commits = new ArrayList<>();
        try (JsonParser in = JSON.createParser(text)) {
            in.nextToken();
            while (in.nextToken() == JsonToken.START_ARRAY) {
                List<RowChange> changes = new ArrayList<>();
                Map<RowKey, RowKey> formerKeys = new HashMap<>();
                while (in.nextToken() == JsonToken.START_OBJECT) {
                    JsonNode change = JSON.readTree(in);
                    if (tables.get(change.path("first_name")
                                    .asText(change.path("table").asText()))
                            instanceof SharedTable shared) {
                        changes.add(new RowChange(
                                shared,
                                stored(shared, change, "before"),
                                stored(shared, change, "after"),
                                change.path("birth").textValue()));
                        if (stored(shared, change, "former_key") instanceof List<Value> former
                                && changes.getLast().newKey() instanceof RowKey key) {
                            formerKeys.put(key, shared.keyOf(former));
                        }
                    }
                }
                commits.add(EarlierInstallation.withMoves(Changes.of(changes), formerKeys));
            }
        }
        return commits;
    }

    /** A column may have been renamed or added since. */
    private static @Nullable List<Value> stored(SharedTable shared, JsonNode change, String field) {
        JsonNode cells = change.path(field);
        if (!cells.isObject()) {
            return null;
        }
        List<Value> row = new ArrayList<>();
        for (Table.Column column : shared.table().columns()) {
            JsonNode cell =
                    cells.path(change.path("renamed").path(column.firstName()).asText(column.firstName()));
            // Earlier releases noted no renaming.
            if (cell.isMissingNode()
                    && !change.has("renamed")
                    && shared.table().columns().stream()
                            .noneMatch(other -> other.firstName().equals(column.name()))) {
                cell = cells.path(column.name());
            }
            row.add(cell.isMissingNode() && column.notNull() ? column.defaultValue() : value(column, cell));
        }
        return row;
    }

    /** As the peer's API gives it. */
    static @Nullable List<Value> row(SharedTable shared, JsonNode cells) {
        return cells.isObject() ? values(shared, shared.all(), cells) : null;
    }

    static List<Value> values(SharedTable shared, List<Integer> positions, JsonNode cells) {
        return positions.stream()
                .map(shared.table().columns()::get)
                .map(column -> value(column, cells.path(column.name())))
                .toList();
    }

    /** It does not round, since a value that does not fit must stay held. */
    private static Value value(Table.Column column, JsonNode cell) {
        Value value = Answer.value(cell);
        return value instanceof Value.Text(String text) && column.type().kind() != Type.Kind.TEXT
                ? SharedTable.parse(column.type(), text)
                : column.type().fitOrKeep(value);
    }
}
