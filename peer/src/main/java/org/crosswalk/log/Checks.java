package org.crosswalk.log;

import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.admission.Overlay;
import org.crosswalk.admission.Reference;
import org.crosswalk.admission.Slot;
import org.crosswalk.admission.Tables;
import org.crosswalk.admission.Violation;
import org.crosswalk.exchange.RowId;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

/** Refuses a local transaction whose drafts break a constraint. */
final class Checks {
    private Checks() {}

    static void row(Relation relation, List<Value> values) {
        List<Violation> violations = Violation.of(relation, values);
        if (!violations.isEmpty()) {
            throw new RefusedException(violations.getFirst());
        }
    }

    static void draft(RowId id, Draft draft, Tables tables, Editor editor) {
        Overlay overlay = editor.overlay;
        Relation relation = draft.relation;
        if (draft.after != null) {
            row(relation, draft.after);
        }
        for (List<Integer> unique : relation.table().uniques()) {
            Slot slot = Slot.of(relation, unique, draft.after);
            if (slot != null && !overlay.find(slot).stream().allMatch(other -> willMerge(id.key(), other.key()))) {
                throw new RefusedException(Violation.unique(slot));
            }
        }
        for (Reference reference : tables.toParents(relation)) {
            Slot parent = reference.parentOf(draft.after);
            if (parent != null && overlay.find(parent).isEmpty() && !editor.isFilledIn(parent)) {
                throw new RefusedException(Violation.orphan(reference, parent.values()));
            }
        }
        for (Reference reference : tables.toChildren(relation)) {
            Slot was = Slot.of(relation, reference.key().parentColumns(), draft.before);
            Slot children = reference.childrenOf(draft.before);
            if (was != null
                    && children != null
                    && overlay.find(was).isEmpty()
                    && !overlay.find(children).stream()
                            .allMatch(child -> draft.after == null && tables.followsFrom(child, id))) {
                throw new RefusedException(Violation.orphan(reference, was.values()));
            }
        }
    }

    /** Two rows with the same UNIQUE values are one if placeholders are all that their keys differ in. */
    private static boolean willMerge(List<Value> a, List<Value> b) {
        return IntStream.range(0, a.size())
                .allMatch(i -> a.get(i).equals(b.get(i)) || Names.isBindable(a.get(i)) || Names.isBindable(b.get(i)));
    }
}
