package org.crosswalk.completion;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.crosswalk.exchange.Companions;
import org.crosswalk.exchange.Parents;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Tokens;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.CellFlows;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Routing;
import org.crosswalk.plan.Spill;
import org.crosswalk.plan.Ways;
import org.jspecify.annotations.Nullable;

/** Whether a row that is about one subject can affect what this peer has about others, or comes to have. */
final class Spillage {
    private final Catalogue catalogue;
    private final Parents parents;
    private final Supplier<Ways> ways;
    private final Supplier<CellFlows> flows;
    private final Supplier<Set<Integer>> routing;
    private final Map<Relation, List<Integer>> parentPositions = new HashMap<>();

    Spillage(Catalogue catalogue, Parents parents, Supplier<Ways> ways, Supplier<CellFlows> flows) {
        this.flows = flows;
        this.catalogue = catalogue;
        this.parents = parents;
        this.ways = ways;
        routing = Suppliers.memoize(() -> Routing.tables(catalogue));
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

    /**
     * Tells the stuck rows that may let through a routing row of their own transaction which has got further. None has if the
     * notices name all the {@link Companions} of their subject, and those that are meant for this peer then serve as scouts.
     */
    Predicate<Part> outrunAmong(Stamp carrier, List<Notice> notices) {
        Supplier<SetMultimap<Integer, Long>> named = Suppliers.memoize(() -> stuckCompanions(carrier, notices));
        return part -> {
            List<Long> edits = edits(carrier, part);
            return edits.isEmpty()
                    || edits.stream()
                            .anyMatch(edit -> named.get().get(subjectOf(part)).size()
                                    < Companions.count(Tokens.hintOf(carrier, edit)));
        };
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

    private SetMultimap<Integer, Long> stuckCompanions(Stamp carrier, List<Notice> notices) {
        SetMultimap<Integer, Long> named = HashMultimap.create();
        for (Notice notice : notices) {
            for (Part part : notice instanceof Claim claim ? claim.parts : List.<Part>of()) {
                if (routing.get().contains(part.table())) {
                    edits(carrier, part).stream()
                            .filter(edit -> Companions.isOne(Tokens.hintOf(carrier, edit)))
                            .forEach(edit -> named.put(subjectOf(part), edit));
                }
            }
        }
        named.removeAll(Names.NO_TAG);
        return named;
    }

    private static List<Long> edits(Stamp carrier, Part part) {
        return part.effects().stream()
                .map(Part.Effect::edit)
                .filter(edit -> Tokens.isEditOf(carrier, edit))
                .toList();
    }

    private int subjectOf(Part part) {
        Spill spill = spillOf(catalogue.relation(part.table()), part);
        return spill == null ? Names.NO_TAG : Names.subjectOf(part.key().get(spill.subject()));
    }

    /** Null if the row has no subject. */
    private @Nullable Spill spillOf(Relation table, Part part) {
        return part.key().size() != table.table().key().size() ? null : catalogue.spillOf(table);
    }
}
