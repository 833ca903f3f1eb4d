package org.crosswalk.lab.week;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One edit, as the API takes it. */
@JsonInclude(JsonInclude.Include.NON_NULL)
record Edit(
        String op,
        String table,
        @Nullable Map<String, Object> row,
        @Nullable Map<String, Object> key,
        @Nullable Map<String, Object> set) {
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
