package org.crosswalk.core.recovery;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.core.meaning.Binding;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Store;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Reads from a peer's log what its transactions have entered, whether or not that shows. */
public record EnteredValues(Plan plan, Store store) {
    /** The insert of the row itself has no column. */
    public record Entered(Table table, List<Value> key, Table.@Nullable Column column, Value value) {}

    public record Fill(Tau stamp, Value placeholder, Value id) {}

    /** Every id that this peer has given to a placeholder, the oldest first. */
    public List<Fill> fills() {
        List<Fill> fills = new ArrayList<>();
        new Batch(store).forEach(Space.LOG.key(), (key, entry) -> {
            Tau stamp = Decoder.ofKey(key).tau();
            for (Change change : Change.readLogged(plan, stamp, entry)) {
                if (change.rel.isBindings() && change.body.cell(Binding.OFFER) instanceof Cell id) {
                    fills.add(new Fill(stamp, change.row.getFirst(), id.value()));
                }
            }
        });
        return fills;
    }

    public List<Entered> of(Tau stamp) {
        List<Entered> all = new ArrayList<>();
        if (store.get(Space.LOG.key().tau(stamp).toBytes()) instanceof byte[] entry) {
            Change.readLogged(plan, stamp, entry).stream()
                    .filter(change -> change.rel.hasRows && !change.rel.isBindings())
                    .forEach(change -> add(change, all));
        }
        return all;
    }

    private static void add(Change change, List<Entered> all) {
        Table table = change.rel.table;
        if (change.kind == State.START) {
            all.add(new Entered(table, change.row, null, Value.NULL));
        }
        for (int column = 0; column < table.columns().size(); column++) {
            if (change.body.cell(column) instanceof Cell cell) {
                all.add(new Entered(table, change.row, table.columns().get(column), cell.value()));
            }
        }
    }
}
