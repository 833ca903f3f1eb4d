package org.crosswalk.core.meaning;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.core.program.Rule;
import org.crosswalk.core.program.SameRow;
import org.crosswalk.core.program.Target;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** Notes on a plan's tables what follows from their schemas, and gives them their indexes. */
final class TableSetup {
    private final Plan plan;

    TableSetup(Plan plan) {
        this.plan = plan;
    }

    void describe(Rel rel) {
        rel.hasOneRowForABirth = hasOneRowForABirth(rel);
        rel.table.foreignKeys().stream()
                .filter(key -> key.onUpdate() == Table.Action.CASCADE
                        || key.columns().stream().allMatch(column -> plan.atlas.mayBeUnknown(rel.id, column)))
                .forEach(rel.references::add);
        rel.followsParents =
                rel.table.foreignKeys().stream().anyMatch(key -> !Collections.disjoint(key.columns(), rel.table.key()));
        rel.speaksHere |= !rel.references.isEmpty();
        rel.isParent = plan.tables.stream().anyMatch(child -> Target.refers(child.table, rel.table));
        for (int c = 0; c < rel.width; c++) {
            rel.isReference[c] = Rule.isReference(rel.table, c);
            rel.mayBeUnknown[c] = plan.atlas.mayBeUnknown(rel.id, c);
            rel.isRead[c] = rel.mayBeUnknown[c] || isBesideAPlaceholder(rel, c) || mayBeKeptOut(rel, c);
            rel.speaksHere |= rel.mayBeUnknown[c] || mayBeKeptOut(rel, c);
            if (rel.mayBeUnknown[c] && rel.keyPlace[c] >= 0 && !rel.isReference[c]) {
                plan.byIds.add(rel.access(List.of(c)));
                plan.byIds.getLast().isWatched = true;
            }
        }
        if (rel.key.length == 1 && rel.mayBeUnknown[rel.key[0]] && !rel.isReference[rel.key[0]]) {
            plan.owners.add(rel);
            rel.byOldName = rel.listing("old name", rel::oldNameEntries);
        }
        if (plan.atlas.naming(rel.id) instanceof List<Integer> naming) {
            rel.byName = rel.access(naming);
            rel.byName.isWatched = true;
            rel.naming = rel.byName.columns();
            Arrays.stream(rel.naming).forEach(column -> rel.isRead[column] = true);
        }
        for (List<Integer> unique : rel.naming != null ? List.<List<Integer>>of() : rel.table.uniques()) {
            if (Arrays.stream(rel.key).anyMatch(c -> rel.mayBeUnknown[c] && !rel.isReference[c] && !unique.contains(c))
                    && (rel.key.length > 1 || rel.sameRows.isEmpty())) {
                rel.sameRows.add(rel.access(unique));
                rel.sameRows.getLast().isWatched = true;
                unique.forEach(column -> rel.isRead[column] = true);
            }
        }
        plan.keptCorrections.add(
                rel.listing("kept", state -> KeptCorrection.isIn(state.inputs) ? List.of(Value.NULL) : List.of()));
        plan.keptCorrections.getLast().isWatched = false;
        plan.strays.add(rel.listing(
                "strays",
                state -> state.strays(rel).isEmpty()
                                && MissedUpdates.suspects(state, rel).isEmpty()
                        ? List.of()
                        : List.of(Value.NULL)));
        plan.strays.getLast().isWatched = false;
        plan.strays.getLast().isOfThePresent = true;
    }

    private boolean hasOneRowForABirth(Rel rel) {
        return plan
                .atlas
                .numbers
                .mappingsOf(plan.self)
                .mapToObj(plan.mappings::get)
                .filter(mapping -> plan.peer(mapping.target()) == plan.self)
                .collect(Collectors.groupingBy(Mapping::source))
                .values()
                .stream()
                .allMatch(mappings -> giveOneRow(mappings, rel));
    }

    /** Beside a head that states the row, each other mapping may name one as a parent. That is the same row, or is gathered. */
    private boolean giveOneRow(List<Mapping> mappings, Rel rel) {
        List<Map.Entry<Mapping, Mapping.Atom>> stating = new ArrayList<>();
        int naming = 0;
        for (Mapping mapping : mappings) {
            List<Mapping.Atom> heads = mapping.head().stream()
                    .filter(atom -> atom.table().name().equals(rel.table.name()))
                    .toList();
            if (heads.size() == 1 && onlyNames(mapping, heads.getFirst(), rel)) {
                naming++;
            } else {
                heads.forEach(head -> stating.add(Map.entry(mapping, head)));
            }
        }
        return stating.isEmpty()
                ? naming <= 1
                : stating.stream()
                        .skip(1)
                        .allMatch(other -> SameRow.isGivenBy(
                                stating.getFirst().getKey(),
                                stating.getFirst().getValue(),
                                other.getKey(),
                                other.getValue()));
    }

    private boolean onlyNames(Mapping mapping, Mapping.Atom head, Rel rel) {
        List<Integer> name = Objects.requireNonNullElse(plan.atlas.naming(rel.id), List.of());
        return head.terms().stream().allMatch(term -> rel.keyPlace[term.column()] >= 0 || name.contains(term.column()))
                && mapping.head().stream().anyMatch(child -> Rule.reference(child, head) != null);
    }

    /** Whether it may be in the key of a placeholder parent. */
    private static boolean isBesideAPlaceholder(Rel rel, int column) {
        return rel.table.foreignKeys().stream()
                .anyMatch(key -> key.columns().size() > 1 && key.columns().contains(column));
    }

    /** A placeholder stands in for a distrusted reference, and has a parent until it is typed over. */
    private static boolean mayBeKeptOut(Rel rel, int column) {
        return rel.isReference[column] && rel.keyPlace[column] < 0 && rel.trust.distrustsAnybody();
    }

    /** Once all tables are described. */
    void noteReferences(Rel rel) {
        for (Table.ForeignKey key : rel.references) {
            Rel parent = plan.rel(key.parent());
            key.columns().forEach(column -> rel.isRead[column] = true);
            key.parentColumns().forEach(parent.referredTo::set);
            parent.referredTo.stream().forEach(column -> parent.isRead[column] = true);
            Arrays.stream(parent.naming == null ? new int[0] : parent.naming).forEach(parent.referredTo::set);
        }
        if (rel.isParent) {
            Arrays.stream(rel.key).forEach(column -> rel.isRead[column] = true);
            rel.renamed = rel.listing("renamed", state -> Referents.entries(rel, state));
        }
    }

    /** Admission asks for these later. They must have their numbers before those are stored. */
    void addReadersIndexes(Rel rel) {
        rel.table.uniques().forEach(rel::access);
        for (Table.ForeignKey key : rel.table.foreignKeys()) {
            rel.access(key.columns());
            Access parent = plan.rel(key.parent()).access(key.parentColumns());
            if (!parent.isKey() && !parent.rel().byNumbers.contains(parent)) {
                parent.isWatched = true;
                parent.rel().byNumbers.add(parent);
            }
        }
        IntStream.range(0, rel.width)
                .filter(column -> rel.mayBeUnknown[column])
                .forEach(column -> rel.access(List.of(column)));
    }
}
