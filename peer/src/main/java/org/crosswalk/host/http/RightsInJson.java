package org.crosswalk.host.http;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.crosswalk.host.json.Json;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.Rights;
import org.crosswalk.model.rights.TableRights;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Tells a person what her rights come to in one row that she sees. An empty list is left out. */
final class RightsInJson {
    private RightsInJson() {}

    /** The columns that she gets as NULL, because she may read them only in other rows. */
    static void hidden(JsonGenerator out, String field, @Nullable Rights rights, Table table, @Nullable List<Value> row)
            throws IOException {
        if (rights != null) {
            TableRights hers = rights.of(table);
            columns(out, field, hers, row, (cells, column) -> !hers.reads(cells, column));
        }
    }

    static void writable(JsonGenerator out, @Nullable Rights rights, Table table, @Nullable List<Value> row)
            throws IOException {
        if (rights != null) {
            TableRights hers = rights.of(table);
            columns(out, "writable", hers, row, (cells, column) -> hers.writes(cells, IntStream.of(column)));
        }
    }

    private static void columns(
            JsonGenerator out,
            String field,
            TableRights hers,
            @Nullable List<Value> row,
            BiPredicate<Value[], Integer> isListed)
            throws IOException {
        Value[] cells = row == null ? null : row.toArray(Value[]::new);
        List<String> names = hers.readable().stream()
                .filter(column -> cells != null && hers.sees(cells) && isListed.test(cells, column))
                .map(column -> hers.table().columns().get(column).name())
                .toList();
        if (!names.isEmpty()) {
            Json.writeStrings(out, field, names);
        }
    }
}
