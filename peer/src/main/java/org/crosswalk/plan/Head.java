package org.crosswalk.plan;

import java.util.List;
import java.util.Set;
import java.util.SortedMap;

/**
 * One row that a mapping makes, with the columns that it left out filled in.
 *
 * @param defaults the columns that were left out and show their DEFAULT
 * @param ifPlaceholder not empty for a parent that is made only when one of these terms gives a placeholder
 */
record Head(Relation relation, SortedMap<Integer, Term> terms, Set<Integer> defaults, List<Term> ifPlaceholder) {
    List<Term> key() {
        return termsOf(relation.table().key());
    }

    /** Whether the mapping says nothing of a column, so that its value only fills the gap. */
    boolean isStopgap(int column) {
        return relation.keyPosition(column) < 0
                && (defaults.contains(column)
                        || (terms.get(column) instanceof Term.Invented term && term.sort() == Names.Sort.LOOSE));
    }

    List<Term> termsOf(List<Integer> columns) {
        return columns.stream().map(terms::get).toList();
    }
}
