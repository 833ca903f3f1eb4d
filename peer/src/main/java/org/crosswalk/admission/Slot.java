package org.crosswalk.admission;

import java.util.List;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** Certain values in certain columns of a table: what a UNIQUE rule gives to one row, and what a foreign key looks for. */
public record Slot(Relation relation, List<Integer> columns, List<Value> values) {
    /** The slot that a row is in, or null if it has a NULL there or does not exist. */
    public static @Nullable Slot of(Relation relation, List<Integer> columns, @Nullable List<Value> row) {
        List<Value> values = row == null ? null : Relation.project(row, columns);
        return values == null || values.contains(Value.NULL) ? null : new Slot(relation, columns, values);
    }

    public boolean holds(@Nullable List<Value> row) {
        return row != null && Relation.project(row, columns).equals(values);
    }

    public boolean isKey() {
        return columns.equals(relation.table().key());
    }

    /** The slot of its first column alone. */
    Slot first() {
        return new Slot(relation, columns.subList(0, 1), values.subList(0, 1));
    }

    Encoder write(Encoder out) {
        return out.fixed32(relation.id())
                .list(columns, column -> out.number(column))
                .tuple(values);
    }
}
