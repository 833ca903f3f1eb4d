package org.crosswalk.tools.sheet;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** A peer's refusal quotes values, as in {@code student(id = 7)}, and knows no lines. This finds the rows that have them. */
record RefusedLines(Peer peer, Table table, String refusal) {
    boolean fallsOn(Map<Integer, Value> cells) {
        return Stream.concat(Stream.of(table.key()), table.uniques().stream())
                        .anyMatch(columns -> quotes(table, columns, columns, cells))
                || table.foreignKeys().stream()
                        .anyMatch(key -> quotes(
                                peer.tables().getOrDefault(key.parent(), table),
                                key.parentColumns(),
                                key.columns(),
                                cells));
    }

    private boolean quotes(Table named, List<Integer> names, List<Integer> columns, Map<Integer, Value> cells) {
        return refusal.contains(IntStream.range(0, names.size())
                .mapToObj(i -> named.columns().get(names.get(i)).name() + " = "
                        + Values.text(cells.getOrDefault(
                                columns.get(i),
                                table.columns().get(columns.get(i)).defaultValue())))
                .collect(joining(", ", named.name() + "(", ")")));
    }
}
