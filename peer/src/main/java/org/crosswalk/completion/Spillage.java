package org.crosswalk.completion;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.crosswalk.exchange.Parents;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.CellFlows;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Spill;
import org.crosswalk.plan.Ways;
import org.jspecify.annotations.Nullable;

/** Whether a row that is about one subject can affect what this peer has about others, or comes to have. */
final class Spillage {
    private final Catalogue catalogue;
    private final Parents parents;
    private final Supplier<Ways> ways;
    private final Supplier<CellFlows> flows;

    private final Map<Relation, List<Integer>> parentPositions = new HashMap<>();

    Spillage(Catalogue catalogue, Parents parents, Supplier<Ways> ways, Supplier<CellFlows> flows) {
        this.flows = flows;
        this.catalogue = catalogue;
        this.parents = parents;
        this.ways = ways;
    }

    /** An exam does so only by its course: if it says something new of that, or what is here has come from others. */
    boolean spills(Stamp carrier, Relation table, Part part) {
        if (part.isRestated()) {
            return part.effects().stream().anyMatch(Part.Effect::isNew)
                    && part.key().stream().allMatch(tag -> mayContradict(carrier, table, part, tag, _ -> true));
        }
        Spill spill = spillOf(table, part);
        if (spill == null) {
            return true;
        }
        List<Integer> positions = parentPositions.computeIfAbsent(table, ways.get()::parentPositions);
        if (positions.isEmpty()) {
            return part.effects().stream().anyMatch(effect -> effect.column() == Part.END)
                    && parents.isMixed(Names.NO_TAG);
        }
        boolean isNew = part.effects().stream()
                .anyMatch(effect -> effect.isNew() && spill.columns().contains(effect.column()));
        // A corrected grade says nothing of the course, and its ends are those of the old grade.
        boolean isCorrection = part.effects().stream().anyMatch(effect -> effect.column() >= 0)
                && part.effects().stream()
                        .noneMatch(effect -> effect.column() == Relation.EXISTS
                                || spill.columns().contains(effect.column()));
        return positions.stream()
                .map(part.key()::get)
                .anyMatch(tag -> isNew
                        ? mayContradict(carrier, table, part, tag, spill.columns()::contains)
                        : isCorrection ? parents.isMixed(tag) : parents.isForeignTo(carrier.origin(), tag));
    }

    private boolean mayContradict(Stamp carrier, Relation table, Part part, int parent, IntPredicate isOfParent) {
        return parents.mayContradict(
                carrier,
                parent,
                here -> part.effects().stream()
                        .filter(effect -> effect.isNew() && isOfParent.test(effect.column()))
                        .map(effect -> new CellFlows.Cell(table, effect.column()))
                        .anyMatch(stuck ->
                                flows.get().carries(stuck, here) || flows.get().decides(stuck, here.table())));
    }

    /** Null if the row has no subject. */
    private @Nullable Spill spillOf(Relation table, Part part) {
        return part.key().size() != table.table().key().size() ? null : catalogue.spillOf(table);
    }
}
