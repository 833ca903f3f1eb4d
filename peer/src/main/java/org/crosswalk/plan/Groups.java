package org.crosswalk.plan;

import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Relates the groups of a rule's head rows to those of its carrier's rows. A group is the rows that agree in some columns. */
public record Groups(Body body, Rule.Read carrier) {
    /** The columns in which the carrier's rows agree if they give rows that agree in these terms. */
    public List<Integer> behind(List<? extends @Nullable Term> terms) {
        BitSet known = body.closure(terms.stream().flatMap(Groups::recoverable).toList());
        Body.Atom atom = body.atoms().get(carrier.atom());
        return atom.slots()
                .filter(known::get)
                .map(atom::columnOf)
                .filter(column -> column != carrier.column())
                .distinct()
                .sorted()
                .toList();
    }

    /** The head's columns that take nothing from the carrier's row but these columns. Null if they do so only one by one. */
    public @Nullable List<Integer> ahead(Rule rule, Relation head, List<Integer> columns) {
        SortedMap<Integer, Term> terms = new TreeMap<>();
        for (int i = 0; i < rule.key().size(); i++) {
            terms.put(head.table().key().get(i), rule.key().get(i));
        }
        for (Rule.Cell cell : rule.cells()) {
            if (cell.column() != Relation.EXISTS && !cell.isStopgap()) {
                terms.put(cell.column(), cell.term());
            }
        }
        terms.values().removeIf(term -> !columns.containsAll(behind(List.of(term))));
        return columns.containsAll(behind(List.copyOf(terms.values()))) ? List.copyOf(terms.keySet()) : null;
    }

    /** The slots that are equal wherever the term's values are. */
    private static Stream<Integer> recoverable(@Nullable Term term) {
        return switch (term) {
            case null -> Stream.of();
            case Term.Invented invented -> invented.arguments().stream().flatMap(Groups::recoverable);
            default -> term.converts() ? Stream.of() : term.slots().stream();
        };
    }
}
