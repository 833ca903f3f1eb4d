package org.crosswalk.log;

import java.util.List;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Reference;
import org.crosswalk.admission.Slot;
import org.crosswalk.admission.Tables;
import org.crosswalk.exchange.RowId;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;

/**
 * Finds the placeholder under which an edit is logged. A row may show under the name that any peer's UNIQUE rule gives it, and
 * loses that name with its address or its code. The one that it came with stays.
 */
record Spellings(Tables tables, Admission admission) {
    /** Those of the value that a visible row shows in a key column, the lowest first. */
    static List<Value> of(RowId row, int position, Admission admission) {
        Value shown = row.key().get(position);
        if (!Names.isBindable(shown)) {
            return List.of(shown);
        }
        List<Value> spelt = admission.inspect(row).seen().stream()
                .filter(spell -> spell.column() == Relation.EXISTS)
                .map(spell -> spell.spelt().key().get(position))
                .distinct()
                .sorted(Values::compare)
                .toList();
        return spelt.isEmpty() || spelt.contains(shown) ? List.of(shown) : spelt;
    }

    /** Notes how the parents that a draft refers to are spelt. */
    void respell(Draft draft) {
        for (Reference reference : tables.toParents(draft.relation)) {
            Slot parent = reference.parentOf(draft.after);
            for (int i = 0;
                    parent != null && parent.isKey() && i < parent.values().size();
                    i++) {
                Value spelt = of(RowId.of(parent.relation(), parent.values()), i, admission)
                        .getFirst();
                if (!spelt.equals(parent.values().get(i))) {
                    draft.spellings.put(parent.values().get(i), spelt);
                }
            }
        }
    }
}
