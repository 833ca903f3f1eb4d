package org.crosswalk.lab.properties;

import static java.util.Objects.requireNonNull;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** In some networks each row is entered with a tracer, which nobody edits. A typed value may only ever show beside that of its own row. */
final class Tracers {
    static final String COLUMN = "tracer";

    private final Map<Value, Value> typedBeside = new HashMap<>();
    /** Rows that have had one name at once have rightly merged. */
    private final MutableGraph<Value> merged =
            GraphBuilder.undirected().allowsSelfLoops(true).build();

    static boolean areIn(Network network) {
        return network.peers().values().stream()
                .flatMap(peer -> peer.tables().values().stream())
                .allMatch(table -> table.position(COLUMN) >= 0);
    }

    void note(Move move, Reading before) {
        Table table = move.row().table();
        Value tracer =
                move.cells().get(table.position(COLUMN)) instanceof Value entered ? entered : of(move.row(), before);
        merged.addNode(tracer);
        before.rows().keySet().stream()
                .filter(move.row()::isNamesakeOf)
                .forEach(row -> merged.putEdge(tracer, of(row, before)));
        valueColumns(table).mapToObj(move.cells()::get).forEach(value -> typedBeside.put(value, tracer));
    }

    void judge(Reading reading) {
        reading.rows()
                .forEach((row, values) -> valueColumns(row.table())
                        .mapToObj(values::get)
                        .filter(Value::isReal)
                        .forEach(value -> {
                            if (!Graphs.reachableNodes(merged, requireNonNull(typedBeside.get(value)))
                                    .contains(of(row, reading))) {
                                throw new Broken("a value shows beside its tracer", row + " has " + Values.text(value));
                            }
                        }));
    }

    private static IntStream valueColumns(Table table) {
        return IntStream.range(0, table.columns().size())
                .filter(column -> !table.columns().get(column).notNull());
    }

    private static Value of(RowName row, Reading reading) {
        return reading.value(row.cell(row.table().position(COLUMN)));
    }
}
