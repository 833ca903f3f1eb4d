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
                if (keeper != null && isNeeded(reference, row, parent)) {
                    return keeper;
                }
            }
        }
        return null;
    }

    private boolean isNeeded(Reference reference, RowId row, RowId parent) {
        Inspection child = admission.inspect(row);
        boolean mayGoAlone = child.seen().stream()
                        .anyMatch(spell -> spell.column() == Relation.EXISTS
                                && spell.fact().is(Fact.UNDER_DERIVED_PARENT))
                || (child.isEnteredHere()
                        && child.isRecalled(reference.child().table().key().getFirst()));
        List<Rule> sending = rules.stream()
                .filter(rule -> rule.target() != null && rule.group() == null && reads(rule, reference.child()))
                .toList();
        return sending.stream()
                .filter(rule -> !rule.isRepetition() && reads(rule, reference.parent()))
                .anyMatch(rule ->
                        !mayGoAlone || !columnsWithout(parent, rule, sending).containsAll(columns(rule)));
    }

    /** The columns that the repetitions of a rule give without reading a parent, or with what is recalled of it. */
    private List<Integer> columnsWithout(RowId parent, Rule rule, List<Rule> all) {
        return all.stream()
                .filter(other -> other.id() == rule.id()
                        && other.mapping() == rule.mapping()
                        && other.carries() == Rule.Carries.OWN_ROWS)
                .flatMap(other -> other.cells().stream().filter(cell -> outlives(parent, other, cell)))
                .map(Rule.Cell::column)
                .toList();
    }

    private boolean outlives(RowId parent, Rule rule, Rule.Cell cell) {
        return cell.reads().stream()
                .filter(read -> read.atom() != cell.carrier().atom()
                        && rule.body().atoms().get(read.atom()).relation().equals(tables.relation(parent)))
                .allMatch(read -> cell.recalled().contains(read)
                        && admission.inspect(parent).isRecalled(read.column()));
    }

    private static List<Integer> columns(Rule rule) {
        return rule.cells().stream().map(Rule.Cell::column).toList();
    }

    private static boolean reads(Rule rule, Relation table) {
        return rule.body().atoms().stream().anyMatch(atom -> atom.relation().equals(table));
    }
}
