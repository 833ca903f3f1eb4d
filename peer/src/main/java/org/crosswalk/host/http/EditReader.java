package org.crosswalk.host.http;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.crosswalk.host.json.MalformedException;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Reads one edit of a transaction. Its fields may come in any order. */
final class EditReader {
    private static final String OPS = "insert, upsert, update, delete, expect or undo";

    private EditReader() {}

    /** The parser stands on the start of the edit. {@code unlessRepeated} gets a refusal that an earlier definition may not have had. */
    static Edit read(JsonParser in, Peer peer, Consumer<ApiError> unlessRepeated) throws IOException {
        if (!in.hasToken(JsonToken.START_OBJECT)) {
            throw new MalformedException("an edit must be an object");
        }
        String op = null;
        Table table = null;
        String transaction = null;
        boolean isOverriding = false;
        boolean isOnlyExpected = false;
        boolean orMerge = false;
        boolean hasNullRow = false;
        long birth = 0;
        Map<String, Map<Integer, Value>> parts = new HashMap<>();
        Map<String, TokenBuffer> early = new HashMap<>();
        for (String field = in.nextFieldName(); field != null; field = in.nextFieldName()) {
            in.nextToken();
            switch (field) {
                case "op" -> op = text(in, field);
                case "transaction" -> transaction = text(in, field);
                case "overriding" -> isOverriding = flag(in, field);
                case "only_expected" -> isOnlyExpected = flag(in, field);
                case "or_merge" -> orMerge = flag(in, field);
                case "birth" -> birth = birth(text(in, field));
                case "table" -> table = JsonRowReader.table(peer, text(in, field));
                case "row", "key", "set", "recognised_by" -> {
                    if (field.equals("row") && in.hasToken(JsonToken.VALUE_NULL)) {
                        hasNullRow = true;
                        parts.put(field, Map.of());
                    } else if (table == null || op == null) {
                        early.put(field, TokenBuffer.asCopyOfValue(in));
                    } else {
                        parts.put(field, cells(in, table, op, field));
                    }
                }
                default -> throw new MalformedException("unknown field '" + field + "'");
            }
        }
        if ("undo".equals(op) != (transaction != null)) {
            throw new MalformedException("'transaction' and the op undo go together");
        }
        if (isOnlyExpected && !"delete".equals(op)) {
            throw new MalformedException("only a delete takes 'only_expected'");
        }
        if (orMerge && !"expect".equals(op)) {
            throw new MalformedException("only an expect takes 'or_merge'");
        }
        if (birth != 0 && (!"expect".equals(op) || orMerge || hasNullRow)) {
            throw new MalformedException("only an expect of a row, without 'or_merge', takes 'birth'");
        }
        if (transaction != null && table == null && early.isEmpty() && parts.isEmpty()) {
            return new Edit.Undo(transaction, null, List.of());
        }
        if (op == null || table == null) {
            throw new MalformedException(op == null ? "'op' is missing; it is " + OPS : "'table' is missing");
        }
        for (Map.Entry<String, TokenBuffer> part : early.entrySet()) {
            try (JsonParser again = part.getValue().asParserOnFirstToken()) {
                parts.put(part.getKey(), cells(again, table, op, part.getKey()));
            }
        }
        if (hasNullRow && !op.equals("expect")) {
            throw new MalformedException("expected an object with columns of " + table.name());
        }
        Map<Integer, Value> recognisedBy = op.equals("expect") ? parts.remove("recognised_by") : null;
        Edit edit = edit(op, table, transaction, parts);
        if (edit instanceof Edit.Insert insert && !isOverriding) {
            refuseOverriddenIds(insert, unlessRepeated);
        }
        if (isOnlyExpected && edit instanceof Edit.Delete delete) {
            return new Edit.Delete(table, delete.key(), true);
        }
        return edit instanceof Edit.Expect expect
                ? new Edit.Expect(table, expect.key(), hasNullRow ? null : expect.cells(), orMerge, recognisedBy, birth)
                : edit;
    }

    private static Map<Integer, Value> cells(JsonParser in, Table table, String op, String part) throws IOException {
        return JsonRowReader.cells(
                in, table, part.equals("key") || op.equals("expect") ? JsonRowReader::unrounded : Type::fit);
    }

    private static long birth(String text) {
        if (!text.matches("[1-9a-f][0-9a-f]{0,15}")) {
            throw new MalformedException("'birth' must be a text that /v1/births has given");
        }
        return Long.parseUnsignedLong(text, 16);
    }

    private static void refuseOverriddenIds(Edit.Insert insert, Consumer<ApiError> refuse) {
        List<Integer> overridden = insert.table().overriddenIds(insert.cells());
        if (!overridden.isEmpty()) {
            refuse.accept(new ApiError(
                    409,
                    "generated_always",
                    JsonRowReader.name(insert.table(), overridden.getFirst())
                            + " is GENERATED ALWAYS; leave it out, or add \"overriding\": true to the edit"));
        }
    }

    static boolean flag(JsonParser in, String field) throws IOException {
        if (!in.currentToken().isBoolean()) {
            throw new MalformedException("'" + field + "' must be true or false");
        }
        return in.getBooleanValue();
    }

    static String text(JsonParser in, String field) throws IOException {
        if (!in.hasToken(JsonToken.VALUE_STRING)) {
            throw new MalformedException("'" + field + "' must be a string");
        }
        return in.getText();
    }

    private static Edit edit(
            String op, Table table, @Nullable String transaction, Map<String, Map<Integer, Value>> parts) {
        List<String> expected = switch (op) {
            case "insert", "upsert" -> List.of("row");
            case "update" -> List.of("key", "set");
            case "expect" -> List.of("key", "row");
            case "delete", "undo" -> List.of("key");
            default -> throw new MalformedException("unknown op '" + op + "'; it is " + OPS);
        };
        if (!parts.keySet().equals(Set.copyOf(expected))) {
            throw new MalformedException(
                    op + " takes '" + String.join("' and '", expected) + "' beside 'op' and 'table', and nothing else");
        }
        Map<Integer, Value> first = parts.getOrDefault(expected.getFirst(), Map.of());
        Map<Integer, Value> last = parts.getOrDefault(expected.getLast(), Map.of());
        return switch (op) {
            case "insert" -> new Edit.Insert(table, row(table, first));
            case "upsert" -> new Edit.Upsert(table, row(table, first));
            case "update" -> new Edit.Update(table, JsonRowReader.key(table, first), changes(table, last));
            case "expect" -> new Edit.Expect(table, JsonRowReader.key(table, first), last);
            case "undo" -> new Edit.Undo(requireNonNull(transaction), table, JsonRowReader.key(table, first));
            default -> new Edit.Delete(table, JsonRowReader.key(table, first));
        };
    }

    private static Map<Integer, Value> row(Table table, Map<Integer, Value> cells) {
        table.lackingIds(cells).stream().filter(table.key()::contains).forEach(cells::remove);
        for (int position : table.key()) {
            if (!cells.containsKey(position) && !table.isFilledIn(position)) {
                throw new MalformedException("the row needs its key column " + JsonRowReader.name(table, position));
            }
        }
        return withoutNullKey(table, cells);
    }

    private static Map<Integer, Value> changes(Table table, Map<Integer, Value> cells) {
        if (cells.isEmpty()) {
            throw new MalformedException("'set' names no column");
        }
        return withoutNullKey(table, cells);
    }

    private static Map<Integer, Value> withoutNullKey(Table table, Map<Integer, Value> cells) {
        for (int position : table.key()) {
            if (cells.get(position) instanceof Value.Null) {
                throw new ApiError(
                        409,
                        "not_null",
                        JsonRowReader.name(table, position) + " is part of the key and cannot be NULL");
            }
        }
        return cells;
    }
}
