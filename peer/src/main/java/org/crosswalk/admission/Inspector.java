package org.crosswalk.admission;

import static java.util.Objects.requireNonNull;
import static org.crosswalk.plan.Relation.EXISTS;

import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.crosswalk.exchange.Policy;
import org.crosswalk.exchange.RowId;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;
import org.jspecify.annotations.Nullable;

/** One look for the faults that changed rows cause in a scene, and for whom to blame. */
final class Inspector {
    private final Scene scene;
    private final Policy policy;
    private final Comparator<Unit> blame;
    private final List<Fault> faults = new ArrayList<>(0);
    private final Map<RowId, Optional<View>> loans = new HashMap<>();
    private final Map<RowId, View> lent = new LinkedHashMap<>();
    private final Set<RowId> borrowers = new LinkedHashSet<>();

    Inspector(Scene scene, Policy policy, Collection<RowId> changed) {
        this.scene = scene;
        this.policy = policy;
        blame = Comparator.<Unit>comparingInt(unit -> closeness(policy, unit)).thenComparing(Comparator.naturalOrder());
        for (RowId row : changed) {
            Scene.Actor actor = scene.actor(row);
            inspect(actor.view);
            inspectChildren(actor);
        }
    }

    /** 0 for the edits of an own transaction, 1 for what they derive, 2 for a remote one. */
    static int closeness(Policy policy, Unit unit) {
        return unit.isDirect() ? 0 : policy.isOwn(unit.stamp()) ? 1 : 2;
    }

    List<Fault> faults() {
        return faults;
    }

    /** The parents that show only because a child needs them. */
    Map<RowId, View> lent() {
        return lent;
    }

    /** The rows to inspect again for the sake of the loans: a child, or a parent in place of all its children. */
    Set<RowId> borrowers() {
        return borrowers;
    }

    private void inspect(View view) {
        RowId row = view.id;
        Relation relation = view.relation;
        for (Unit editor : view.values() == null ? view.editsOfHiddenInsert() : List.<Unit>of()) {
            faults.add(new Fault(Violation.rowHeld(relation, row.key()), editor, row, List.of(row)));
        }
        if (view.values() == null) {
            return;
        }
        for (Unit starter : view.startersOfHeldValues()) {
            faults.add(new Fault(Violation.supportHeld(relation, row.key()), starter, row, List.of(row)));
        }
        for (Unit successor : view.successorsOfHeldDelete()) {
            faults.add(new Fault(Violation.deleteHeld(relation, row.key()), successor, row, List.of(row)));
        }
        for (Violation violation : view.violations()) {
            Unit blamed = violation.columns().equals(List.of(EXISTS))
                    ? requireNonNull(view.shown(EXISTS)).start()
                    : culprit(view, violation.columns());
            faults.add(new Fault(violation, blamed, row, List.of(row)));
        }
        for (List<Integer> unique : relation.table().uniques()) {
            Slot slot = Slot.of(relation, unique, view.values());
            if (slot != null) {
                inspectUnique(slot);
            }
        }
        if (view.isResolved()) {
            scene.histories.catalogue.namingColumns(relation).forEach(column -> inspectId(view, column));
        }
        scene.tables.toParents(relation).forEach(reference -> inspectParent(view, reference));
    }

    private void inspectId(View view, int column) {
        SharedIds.claimants(view, column).stream()
                .sorted(standingIn(view.relation))
                .skip(1)
                .forEach(loser -> faults.add(new Fault(
                        Violation.sharedId(view.relation, view.id.key(), column), loser, view.id, List.of(view.id))));
    }

    private Comparator<Unit> standingIn(Relation table) {
        return Comparator.<Unit>comparingLong(unit -> -(long) policy.rank(table.id(), unit.stamp()))
                .thenComparingInt(unit -> closeness(policy, unit))
                .thenComparing(Comparator.naturalOrder());
    }

    private void inspectUnique(Slot slot) {
        List<RowId> rivals = scene.overlay.find(slot);
        if (rivals.size() < 2) {
            return;
        }
        Map<RowId, Unit> culprits = new HashMap<>();
        rivals.removeIf(row -> !slot.holds(scene.actor(row).view.values()));
        rivals.forEach(row -> culprits.put(row, culprit(scene.actor(row).view, slot.columns())));
        rivals.sort(Comparator.comparing((RowId row) -> requireNonNull(culprits.get(row)), standingIn(slot.relation()))
                .thenComparing(RowId::key, Comparators.lexicographical(Values::compare)));
        for (int i = 1; i < rivals.size(); i++) {
            RowId loser = rivals.get(i);
            faults.add(new Fault(
                    Violation.unique(slot),
                    requireNonNull(culprits.get(loser)),
                    loser,
                    List.of(loser, rivals.getFirst())));
        }
    }

    private void inspectParent(View child, Reference reference) {
        Slot slot = reference.parentOf(child.values());
        if (slot == null || !scene.overlay.find(slot).isEmpty()) {
            return;
        }
        RowId row = child.id;
        View loan = slot.isKey() ? loan(RowId.of(slot.relation(), slot.values())) : null;
        if (loan != null) {
            lent.put(loan.id, loan);
            borrowers.add(row);
            return;
        }
        List<RowId> involved = new ArrayList<>(List.of(row));
        Unit remover = null;
        RowId removed = row;
        for (RowId parent : scene.tables.findFormer(slot)) {
            View former = scene.actor(parent).view;
            involved.add(parent);
            Unit end = slot.isKey() || hasHad(former, slot.first()) ? remover(former, slot) : null;
            if (end != null && Unit.later(remover, end).equals(end)) {
                remover = end;
                removed = parent;
            }
        }
        Unit writer = culprit(child, reference.key().columns());
        Violation violation = Violation.orphan(reference, slot.values());
        faults.add(
                remover != null && blame.compare(remover, writer) > 0
                        ? new Fault(violation, remover, removed, involved)
                        : new Fault(violation, writer, row, involved));
    }

    /** The latest transaction that has taken a row out of a slot, by ending what it had or by covering that. */
    private static @Nullable Unit remover(View parent, Slot slot) {
        Unit latest = parent.remover(spell -> spell.column() == EXISTS || has(slot, spell));
        for (int i = 0; i < slot.columns().size(); i++) {
            Unit coverer = parent.coverer(slot.columns().get(i), slot.values().get(i));
            latest = coverer == null ? latest : Unit.later(latest, coverer);
        }
        return latest;
    }

    private static boolean hasHad(View row, Slot slot) {
        int position = row.relation.keyPosition(slot.columns().getFirst());
        return position >= 0
                ? row.id.key().get(position).equals(slot.values().getFirst())
                : row.spells.stream().anyMatch(spell -> has(slot, spell));
    }

    private static boolean has(Slot slot, Spell spell) {
        int position = slot.columns().indexOf(spell.column());
        return position >= 0 && slot.values().get(position).equals(spell.value());
    }

    private void inspectChildren(Scene.Actor parent) {
        if (parent.states.size() == 1 && parent.view.values() != null) {
            return;
        }
        for (Reference reference : scene.tables.toChildren(parent.view.relation)) {
            Set<Slot> deserted = new LinkedHashSet<>();
            parent.states.stream()
                    .map(reference::childrenOf)
                    .filter(Objects::nonNull)
                    .forEach(deserted::add);
            deserted.remove(reference.childrenOf(parent.view.values()));
            for (Slot slot : deserted) {
                inspectChildren(parent, reference, slot);
            }
        }
    }

    /** A course can have very many exams, so they are looked at only if they can be at fault. */
    private void inspectChildren(Scene.Actor parent, Reference reference, Slot slot) {
        boolean isByKey = reference
                .key()
                .parentColumns()
                .equals(parent.view.relation.table().key());
        // A child shows only with its parent, unless the foreign key is new.
        boolean wasVisible = !isByKey || parent.states.getFirst() != null || scene.tables.areStale();
        View loan = isByKey && wasVisible ? loan(parent.view.id) : null;
        if (loan == null) {
            (wasVisible ? scene.overlay.find(slot) : scene.overlay.findEntered(slot))
                    .forEach(child -> inspectParent(scene.actor(child).view, reference));
        } else if (scene.overlay.hasAny(slot)) {
            lent.put(loan.id, loan);
            borrowers.add(loan.id);
        }
    }

    /**
     * A course starts with its first exam. If that exam is held, the course is lent to the others, which have each brought
     * it too. Null if the row cannot be lent.
     */
    private @Nullable View loan(RowId row) {
        return loans.computeIfAbsent(row, _ -> Optional.of(scene.lent(row)).filter(this::isSound))
                .orElse(null);
    }

    private boolean isSound(View loan) {
        List<Value> values = loan.values();
        if (values == null || !loan.violations().isEmpty()) {
            return false;
        }
        RowId row = loan.id;
        Relation relation = loan.relation;
        for (Reference reference : scene.tables.toParents(relation)) {
            Slot slot = reference.parentOf(values);
            if (slot != null && scene.overlay.find(slot).isEmpty()) {
                return false;
            }
        }
        for (List<Integer> unique : relation.table().uniques()) {
            Slot slot = Slot.of(relation, unique, values);
            if (slot != null
                    && scene.overlay.candidates(slot).stream()
                            .anyMatch(other -> !other.equals(row) && claims(other, slot))) {
                return false;
            }
        }
        return true;
    }

    private boolean claims(RowId row, Slot slot) {
        List<Value> values = scene.actor(row).view.values();
        return slot.holds(values != null ? values : scene.lent(row).values());
    }

    private Unit culprit(View view, List<Integer> columns) {
        List<Integer> cells = columns.stream()
                .filter(column -> view.relation.keyPosition(column) < 0)
                .toList();
        return view.writers(cells).stream().max(blame).orElseThrow();
    }
}
