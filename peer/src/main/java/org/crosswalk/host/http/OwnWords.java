package org.crosswalk.host.http;

import com.google.common.collect.Streams;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** Tells the refusals that name a broken rule and quote no value but the request's own. A person may hear those as they are. */
record OwnWords(Peer peer, List<Edit> edits) {
    boolean cover(Outcome outcome) {
        return outcome instanceof Outcome.Refused refused
                && edits.stream()
                        .anyMatch(edit -> edit instanceof Edit.OfRow ofRow
                                && refusals(ofRow.table(), typed(ofRow)).anyMatch(refused.message()::equals));
    }

    private static Map<Integer, Value> typed(Edit.OfRow edit) {
        return switch (edit) {
            case Edit.Insert insert -> insert.cells();
            case Edit.Upsert upsert -> upsert.cells();
            case Edit.Update(var table, var key, var cells) -> {
                Map<Integer, Value> all = new HashMap<>(cells);
                IntStream.range(0, key.size())
                        .forEach(i -> all.putIfAbsent(table.key().get(i), key.get(i)));
                yield all;
            }
            case Edit.Delete _ -> Map.of();
        };
    }

    private Stream<String> refusals(Table table, Map<Integer, Value> cells) {
        return Streams.concat(
                table.columns().stream().map(column -> table.title() + "." + column.name() + " must not be NULL"),
                table.checks().stream()
                        .flatMap(check -> values(check.condition().slots(), cells)
                                .map(values -> table.describe(check.condition().slots(), values) + " breaks CHECK ("
                                        + check.text() + ")")),
                table.uniques().stream()
                        .flatMap(unique -> values(unique, cells)
                                .map(values -> "another row already has " + table.describe(unique, values)
                                        + ", which is UNIQUE")),
                table.foreignKeys().stream()
                        .flatMap(key -> values(key.columns(), cells)
                                .map(values -> "a row of " + table.title() + " refers to "
                                        + peer.tables()
                                                .getOrDefault(key.parent(), table)
                                                .describe(key.parentColumns(), values)
                                        + ", which would not exist")));
    }

    /** Nothing unless all are typed. */
    private static Stream<List<Value>> values(List<Integer> columns, Map<Integer, Value> cells) {
        return cells.keySet().containsAll(columns)
                ? Stream.of(columns.stream().map(cells::get).toList())
                : Stream.empty();
    }
}
