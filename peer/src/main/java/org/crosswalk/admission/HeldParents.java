package org.crosswalk.admission;

import java.util.List;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.jspecify.annotations.Nullable;

/** Finds out whether a row that shows is not sent on whole, because the rules do not read a parent that only a hold keeps. */
record HeldParents(Admission admission, Tables tables, List<Rule> rules) {
    /** The held transaction that has ended such a parent. */
    @Nullable
    Stamp keeper(RowId row) {
        for (Reference reference : tables.toParents(tables.relation(row))) {
            Slot slot = reference.parentOf(tables.get(row));
            for (RowId parent : slot == null ? List.<RowId>of() : new Overlay(tables, tables::get).find(slot)) {
                Stamp keeper = admission.inspect(parent).keeper();
                if (keeper != null && isNeeded(reference, row)) {
                    return keeper;
                }
            }
        }
        return null;
    }

    private boolean isNeeded(Reference reference, RowId row) {
        boolean mayGoAlone = admission.inspect(row).seen().stream()
                .anyMatch(spell ->
                        spell.column() == Relation.EXISTS && spell.fact().is(Fact.UNDER_DERIVED_PARENT));
        List<Rule> sending = rules.stream()
                .filter(rule -> rule.target() != null && rule.group() == null && reads(rule, reference.child()))
                .toList();
        return sending.stream()
                .filter(rule -> !rule.isForPatches() && reads(rule, reference.parent()))
                .anyMatch(rule -> !mayGoAlone
                        || !columnsWithout(reference.parent(), rule, sending).containsAll(columns(rule)));
    }

    /** The columns that the repetitions of a rule give without reading a parent. */
    private static List<Integer> columnsWithout(Relation parent, Rule rule, List<Rule> all) {
        return all.stream()
                .filter(other -> other.id() == rule.id() && other.mapping() == rule.mapping() && !reads(other, parent))
                .flatMap(other -> columns(other).stream())
                .toList();
    }

    private static List<Integer> columns(Rule rule) {
        return rule.cells().stream().map(Rule.Cell::column).toList();
    }

    private static boolean reads(Rule rule, Relation table) {
        return rule.body().atoms().stream().anyMatch(atom -> atom.relation().equals(table));
    }
}
