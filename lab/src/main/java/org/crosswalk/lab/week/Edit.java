package org.crosswalk.lab.week;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One edit, as the API takes it. */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
record Edit(
        String op,
        String table,
        @Nullable Map<String, Object> row,
        @Nullable Map<String, Object> key,
        @Nullable Map<String, Object> set,
        @Nullable Undone transaction) {

    /** Its id is known only once it has been answered. */
    record Undone(Transaction earlier) {
        @JsonValue
        String id() {
            return Objects.requireNonNull(earlier.answer, "the transaction to undo was refused")
                    .transaction();
        }
    }

    Edit(
            String op,
            String table,
            @Nullable Map<String, Object> row,
            @Nullable Map<String, Object> key,
            @Nullable Map<String, Object> set) {
        this(op, table, row, key, set, null);
    }

    static Edit undo(Transaction earlier) {
        return new Edit("undo", "", null, null, null, new Undone(earlier));
    }

    static Edit insert(String table, Map<String, Object> row) {
        return new Edit("insert", table, row, null, null);
    }

    static Edit update(String table, Map<String, Object> key, String column, Object value) {
        return new Edit("update", table, null, key, Map.of(column, value));
    }

    static Edit delete(String table, Map<String, Object> key) {
        return new Edit("delete", table, null, key, null);
    }
}
