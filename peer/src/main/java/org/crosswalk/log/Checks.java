package org.crosswalk.log;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Predicate;
import org.crosswalk.admission.Overlay;
import org.crosswalk.admission.Reference;
import org.crosswalk.admission.Slot;
import org.crosswalk.admission.Tables;
import org.crosswalk.admission.Violation;
import org.crosswalk.exchange.RowId;
import org.crosswalk.plan.Identifier;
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

    /** A parent in a table that {@code mayBeDerived} from the same transaction is looked for only once that has run. */
    static void draft(
            RowId id,
            Draft draft,
            Tables tables,
            Editor editor,
            List<Identifier> merging,
            Predicate<Relation> mayBeDerived) {
        Overlay overlay = editor.overlay;
        Relation relation = draft.relation;
        if (draft.after != null) {
            row(relation, draft.after);
        }
        for (List<Integer> unique : relation.table().uniques()) {
            Slot slot = Slot.of(relation, unique, draft.after);
            if (slot != null
                    && !overlay.find(slot).stream()
                            .allMatch(other -> willMerge(
                                    relation,
                                    merging,
                                    requireNonNull(draft.after),
                                    requireNonNull(editor.get(relation, other.key()))))) {
                throw new RefusedException(Violation.unique(slot));
            }
        }
        for (Reference reference : tables.toParents(relation)) {
            Slot parent = reference.parentOf(draft.after);
            if (parent != null
                    && overlay.find(parent).isEmpty()
                    && !editor.isFilledIn(parent)
                    && !mayBeDerived.test(reference.parent())) {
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

    /** Two rows are one if their keys differ only in placeholders, they agree in what says who those are, and no other rule tells them apart. */
    private static boolean willMerge(Relation relation, List<Identifier> merging, List<Value> one, List<Value> other) {
        return relation.table().key().stream()
                        .allMatch(id -> one.get(id).equals(other.get(id))
                                || (merging.stream()
                                                .anyMatch(
                                                        rule -> rule.relation().equals(relation)
                                                                && rule.id() == id
                                                                && agree(rule, one, other))
                                        && (Names.isBindable(one.get(id)) || Names.isBindable(other.get(id)))))
                && relation.table().uniques().stream().noneMatch(unique -> tellsApart(unique, one, other));
    }

    private static boolean agree(Identifier rule, List<Value> one, List<Value> other) {
        Slot slot = Slot.of(rule.relation(), rule.columns(), one);
        return slot != null && slot.holds(other);
    }

    private static boolean tellsApart(List<Integer> unique, List<Value> one, List<Value> other) {
        return unique.stream()
                        .allMatch(column ->
                                one.get(column).isReal() && other.get(column).isReal())
                && unique.stream().anyMatch(column -> !one.get(column).equals(other.get(column)));
    }
}
