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
    Encoder writeNames(Collection<Tau> transactions, Encoder out) {
        return out.list(transactions, out::tau);
    }

    List<String> readNames(Decoder in) {
        return in.list(() -> plan.name(in.tau()));
    }

    Encoder write(List<Step.Change> changes, Encoder out) {
        return out.list(
                changes,
                change -> out.number(plan.rel(change.table().name()).index)
                        .flag(change.row() != null)
                        .values(change.row() != null ? change.row() : change.key()));
    }

    List<Step.Change> readChanges(Decoder in) {
        return in.list(() -> {
            Table table = plan.rels.get(in.integer()).table;
            boolean exists = in.flag();
            List<Value> values = in.values();
            return exists
                    ? new Step.Change(
                            table, table.key().stream().map(values::get).toList(), values)
                    : new Step.Change(table, values, null);
        });
    }
}
