package org.crosswalk.host.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.crosswalk.host.json.Json;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.Rights;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/query}.
 *
 * @param pending what the statements are to see in place of the rows with these keys
 * @param isForEdit whether the client makes edits of the answers
 */
record Query(List<String> statements, List<Step.Change> pending, boolean isForEdit) {
    /** An edit that changes a key hides one row and shows another. */
    private static final int MAX_PENDING = 2 * CommitBody.MAX_EDITS;

    private static final int MAX_STATEMENTS = 100_000;

    private static final String SHAPE = "'pending' must give for each table an array of objects with 'key' and 'row'";

    static Query read(byte[] body, Peer peer, @Nullable Rights rights) throws IOException {
        boolean isForEdit = false;
        List<String> statements = List.of();
        List<Step.Change> pending = new ArrayList<>();
        try (JsonParser in = Json.FACTORY.createParser(body)) {
            require(in.nextToken() == JsonToken.START_OBJECT, "the body must be a JSON object with 'sql'");
            for (String field = in.nextFieldName(); field != null; field = in.nextFieldName()) {
                in.nextToken();
                switch (field) {
                    case "sql" -> statements = statements(in);
                    case "pending" -> readPending(in, peer, rights, pending);
                    case "for_edit" -> {
                        require(in.currentToken().isBoolean(), "'for_edit' must be true or false");
                        isForEdit = in.getBooleanValue();
                    }
                    default ->
                        throw ApiError.malformed(
                                "unknown field '" + field + "'; the fields are 'sql', 'pending' and 'for_edit'");
                }
            }
            require(in.nextToken() == null, "there is more after the query's closing brace");
        }
        require(!statements.isEmpty(), "a query needs 'sql', with at least one statement");
        return new Query(statements, pending, isForEdit);
    }

    private static List<String> statements(JsonParser in) throws IOException {
        List<String> statements = new ArrayList<>();
        require(in.hasToken(JsonToken.START_ARRAY), "'sql' must be an array of strings");
        for (String statement = in.nextTextValue(); statement != null; statement = in.nextTextValue()) {
            if (statements.size() == MAX_STATEMENTS) {
                throw ApiError.tooLarge("a query may have up to " + MAX_STATEMENTS + " statements");
            }
            statements.add(statement);
        }
        require(in.hasToken(JsonToken.END_ARRAY), "'sql' must be an array of strings");
        return statements;
    }

    private static void readPending(JsonParser in, Peer peer, @Nullable Rights rights, List<Step.Change> pending)
            throws IOException {
        require(in.hasToken(JsonToken.START_OBJECT), SHAPE);
        for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
            Table table = JsonRowReader.table(peer, name);
            require(in.nextToken() == JsonToken.START_ARRAY, SHAPE);
            while (in.nextToken() != JsonToken.END_ARRAY) {
                if (pending.size() == MAX_PENDING) {
                    throw ApiError.tooLarge("a query may have up to " + MAX_PENDING + " pending rows");
                }
                pending.add(change(in, table, rights));
            }
        }
    }

    private static Step.Change change(JsonParser in, Table table, @Nullable Rights rights) throws IOException {
        require(in.hasToken(JsonToken.START_OBJECT), SHAPE);
        List<Value> key = List.of();
        List<Value> row = null;
        for (String field = in.nextFieldName(); field != null; field = in.nextFieldName()) {
            in.nextToken();
            switch (field) {
                case "key" -> key = JsonRowReader.key(table, JsonRowReader.cells(in, table));
                case "row" ->
                    row = in.hasToken(JsonToken.VALUE_NULL)
                            ? null
                            : whole(table, rights, JsonRowReader.cells(in, table));
                default -> throw ApiError.malformed(SHAPE);
            }
        }
        require(!key.isEmpty(), SHAPE);
        require(
                row == null || key.equals(table.key().stream().map(row::get).toList()),
                "a pending row must have its 'key'");
        return new Step.Change(table, key, row);
    }

    /** A person need not know of the columns that she may not read. */
    private static List<Value> whole(Table table, @Nullable Rights rights, Map<Integer, Value> given) {
        Map<Integer, Value> cells = new TreeMap<>(given);
        IntStream.range(0, table.columns().size())
                .filter(column -> rights != null && !rights.of(table).readable().contains(column))
                .forEach(column -> cells.putIfAbsent(column, Value.NULL));
        require(cells.size() == table.columns().size(), "a pending row needs every column of its table");
        return List.copyOf(cells.values());
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw ApiError.malformed(otherwise);
        }
    }
}
