package org.crosswalk.core.aliases;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** The columns that a peer has dropped. Its history has them for as long as they showed. */
final class DroppedColumns {
    private record Dropped(int place, Table.Column column, Instant time) {}

    /** By the name of the stored table. */
    private final ListMultimap<String, Dropped> all = ArrayListMultimap.create();

    DroppedColumns(Network stored, String peer) {
        Map<String, Table> last = new HashMap<>();
        for (Network edition : stored.editions()) {
            for (Table table : edition.peers().get(peer) instanceof Peer then
                    ? then.tables().values()
                    : List.<Table>of()) {
                for (int place : last.get(table.name()) instanceof Table old ? old.keptColumns() : List.<Integer>of()) {
                    if (table.columns().get(place).isDropped()) {
                        Table.Column column =
                                requireNonNull(last.get(table.name())).columns().get(place);
                        all.put(
                                table.name(),
                                new Dropped(
                                        place,
                                        column,
                                        Instant.ofEpochMilli(edition.since().wallMs())));
                    }
                }
                last.put(table.name(), table);
            }
        }
    }

    /** Those that were still there at this time come after today's, whose places therefore stay. */
    Step.Change addTo(Step.Change shown, Step.Change stored, Instant time) {
        List<Table.Column> columns = new ArrayList<>(shown.table().columns());
        List<Value> row = shown.row() == null ? null : new ArrayList<>(shown.row());
        for (Dropped dropped : all.get(stored.table().name())) {
            if (!time.isAfter(dropped.time)) {
                String name = dropped.column.name();
                while (shown.table().withColumns(columns).position(name) >= 0) {
                    name += " (dropped)";
                }
                columns.add(new Table.Column(name, dropped.column.type(), false, Value.NULL));
                if (row != null) {
                    row.add(requireNonNull(stored.row()).get(dropped.place));
                }
            }
        }
        return columns.size() == shown.table().columns().size()
                ? shown
                : new Step.Change(shown.table().withColumns(columns), shown.key(), row);
    }
}
