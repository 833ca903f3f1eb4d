package org.crosswalk.admission;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.crosswalk.exchange.RowId;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** Finds rows by their values in the visible tables as they would be after changes that are still being tried. */
public final class Overlay {
    private final Tables tables;
    private final Function<RowId, @Nullable List<Value>> current;
    private final Map<Slot, List<RowId>> entered = new HashMap<>();

    /** {@code current} gives any row as it would be. */
    public Overlay(Tables tables, Function<RowId, @Nullable List<Value>> current) {
        this.tables = tables;
        this.current = current;
    }

    /** Must be told of each state of a row that differs from the visible one. */
    public void note(RowId row, @Nullable List<Value> values) {
        Relation relation = tables.relation(row);
        relation.table().uniques().forEach(unique -> enter(Slot.of(relation, unique, values), row));
        tables.toParents(relation)
                .forEach(reference -> enter(Slot.of(relation, reference.key().columns(), values), row));
    }

    public List<RowId> find(Slot slot) {
        List<RowId> found = candidates(slot);
        found.removeIf(row -> !slot.holds(current.apply(row)));
        return found;
    }

    /** Some of those, for a slot that may have very many. */
    public List<RowId> findAtMost(Slot slot, int most) {
        Set<RowId> found = new LinkedHashSet<>(findEntered(slot));
        tables.visit(slot, row -> {
            if (slot.holds(current.apply(row))) {
                found.add(row);
            }
            return found.size() < most;
        });
        return List.copyOf(found);
    }

    /** The same for a slot that no visible row is in, which spares the search. */
    List<RowId> findEntered(Slot slot) {
        return slot.isKey()
                ? find(slot)
                : entered.getOrDefault(slot, List.of()).stream()
                        .distinct()
                        .filter(row -> slot.holds(current.apply(row)))
                        .toList();
    }

    boolean hasAny(Slot slot) {
        List<RowId> found = new ArrayList<>(findEntered(slot));
        if (found.isEmpty()) {
            tables.visit(slot, row -> !(slot.holds(current.apply(row)) && found.add(row)));
        }
        return !found.isEmpty();
    }

    /** The rows that are in the slot in the visible tables, or in any state that was noted. */
    List<RowId> candidates(Slot slot) {
        List<RowId> found = tables.find(slot);
        List<RowId> more = slot.isKey() ? null : entered.get(slot);
        if (more == null || (more.size() == 1 && found.isEmpty())) {
            return more == null ? found : new ArrayList<>(more);
        }
        Set<RowId> all = new LinkedHashSet<>(found);
        all.addAll(more);
        return new ArrayList<>(all);
    }

    private void enter(@Nullable Slot slot, RowId row) {
        if (slot != null) {
            entered.computeIfAbsent(slot, _ -> new ArrayList<>(1)).add(row);
        }
    }
}
