package org.crosswalk.engine;

import java.util.List;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Relation;
import org.crosswalk.protocol.Step;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;

/** A step's record and those of its parts begin alike: with some transactions, and then some changes. */
record StepCodec(Catalogue catalogue, String self) {
    Encoder write(List<String> transactions, List<Step.Change> changes) {
        Encoder out = new Encoder();
        return out.list(transactions, out::text).list(changes, change -> {
            List<Value> row = change.row();
            out.fixed32(relation(change).id()).flag(row != null).values(row != null ? row : change.key());
        });
    }

    List<String> transactions(Decoder in) {
        return in.list(in::text);
    }

    List<Step.Change> changes(Decoder in) {
        return in.list(() -> {
            Relation relation = catalogue.relation(in.fixed32());
            boolean exists = in.flag();
            List<Value> values = in.values();
            return new Step.Change(relation.table(), exists ? relation.keyOf(values) : values, exists ? values : null);
        });
    }

    Relation relation(Step.Change change) {
        return catalogue.relation(self, change.table().name());
    }
}
