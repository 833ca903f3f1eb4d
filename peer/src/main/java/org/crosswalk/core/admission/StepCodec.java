package org.crosswalk.core.admission;

import java.util.Collection;
import java.util.List;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** The stored form of a step's transactions and changes. */
record StepCodec(Plan plan) {
    // What a change has. Up to format 11 that could only be a row.
    private static final int ROW = 1;
    private static final int LEFT = 2;
    private static final int CAME = 4;

    Encoder writeNames(Collection<Tau> transactions, Encoder out) {
        return out.list(transactions, out::tau);
    }

    List<String> readNames(Decoder in) {
        return in.list(() -> plan.name(in.tau()));
    }

    Encoder write(List<Step.Change> changes, Encoder out) {
        return out.list(changes, change -> {
            out.number(plan.rel(change.table().name()).index)
                    .octet((change.row() != null ? ROW : 0)
                            | (change.left() != 0 ? LEFT : 0)
                            | (change.came() != 0 ? CAME : 0))
                    .values(change.row() != null ? change.row() : change.key());
            if (change.left() != 0) {
                out.fixed64(change.left());
            }
            if (change.came() != 0) {
                out.fixed64(change.came());
            }
        });
    }

    List<Step.Change> readChanges(Decoder in) {
        return in.list(() -> {
            Table table = plan.rels.get(in.integer()).table;
            int has = in.octet();
            List<Value> values = in.values();
            long left = (has & LEFT) != 0 ? in.fixed64() : 0;
            long came = (has & CAME) != 0 ? in.fixed64() : 0;
            return (has & ROW) != 0
                    ? new Step.Change(
                            table, table.key().stream().map(values::get).toList(), values, left, came)
                    : new Step.Change(table, values, null, left, came);
        });
    }
}
