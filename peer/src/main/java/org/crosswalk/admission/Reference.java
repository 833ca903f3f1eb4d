package org.crosswalk.admission;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;
import org.jspecify.annotations.Nullable;

/** A foreign key with the tables at both of its ends. */
public record Reference(Relation child, Table.ForeignKey key, Relation parent) {
    /** Where the parent of a child row must be; null if the row needs none. */
    public @Nullable Slot parentOf(@Nullable List<Value> row) {
        return across(Slot.of(child, key.columns(), row), parent, key.parentColumns());
    }

    /** Where the children of a parent row are; null if it can have none. */
    public @Nullable Slot childrenOf(@Nullable List<Value> row) {
        return across(Slot.of(parent, key.parentColumns(), row), child, key.columns());
    }

    /** The two ends may spell one number differently. */
    private static @Nullable Slot across(@Nullable Slot slot, Relation relation, List<Integer> columns) {
        if (slot == null) {
            return null;
        }
        List<Value> values = new ArrayList<>(slot.values());
        for (int i = 0; i < values.size(); i++) {
            if (!relation.type(columns.get(i))
                    .equals(slot.relation().type(slot.columns().get(i)))) {
                Value fitted = relation.type(columns.get(i)).fitOrKeep(values.get(i));
                values.set(i, Values.compare(fitted, values.get(i)) == 0 ? fitted : values.get(i));
            }
        }
        return new Slot(relation, columns, values);
    }
}
