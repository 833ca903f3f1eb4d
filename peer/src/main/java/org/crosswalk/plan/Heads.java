package org.crosswalk.plan;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Table;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Value;

/** Completes the head of one mapping: it fills the columns that were left out, and adds placeholder parents. */
final class Heads {
    private final Catalogue catalogue;
    private final List<Head> heads = new ArrayList<>();

    private Heads(Catalogue catalogue) {
        this.catalogue = catalogue;
    }

    static List<Head> of(Mapping mapping, Body body, Catalogue catalogue, Inventor.Renaming renaming) {
        Inventor inventor = new Inventor(mapping, body, catalogue, renaming);
        Heads all = new Heads(catalogue);
        for (Mapping.Atom atom : mapping.head()) {
            SortedMap<Integer, Term> terms = new TreeMap<>();
            atom.terms().forEach(term -> terms.put(term.column(), inventor.term(atom, term)));
            all.heads.add(fill(inventor.relation(atom), terms, List.of()));
        }
        List.copyOf(all.heads).forEach(head -> all.addParents(head, List.of()));
        return all.heads;
    }

    private static Head fill(Relation relation, SortedMap<Integer, Term> terms, List<Term> ifPlaceholder) {
        List<Table.Column> columns = relation.table().columns();
        Set<Integer> defaults = new HashSet<>();
        for (int column = 0; column < columns.size(); column++) {
            Value fallback = columns.get(column).defaultValue();
            if (!terms.containsKey(column) && fallback.isReal()) {
                terms.put(column, new Term.Computed(new Expression.Literal(fallback), relation.type(column), 0));
                defaults.add(column);
            }
        }
        Head head = new Head(relation, terms, defaults, ifPlaceholder);
        for (int column = 0; column < columns.size(); column++) {
            if (!terms.containsKey(column) && columns.get(column).notNull()) {
                terms.put(column, Inventor.ofCell(relation, column, head.key(), false));
            }
        }
        return head;
    }

    /** {@code descendants} are the placeholder parents that led to this row, itself included if it is one. */
    private void addParents(Head child, List<Head> descendants) {
        for (Table.ForeignKey fk : child.relation().table().foreignKeys()) {
            if (!child.terms().keySet().containsAll(fk.columns())) {
                continue;
            }
            Relation parent = catalogue.relation(child.relation().peer(), fk.parent());
            List<Term> values = child.termsOf(fk.columns());
            Head again = descendants.stream()
                    .filter(head -> head.relation() == parent)
                    .findFirst()
                    .orElse(null);
            if (again != null) {
                closeCircle(child, fk, again);
            } else if (!Term.slotsOf(values).isEmpty()
                    && heads.stream().noneMatch(head -> is(head, parent, fk, values))) {
                Head added =
                        parent(parent, fk, values, child.ifPlaceholder().isEmpty() ? values : child.ifPlaceholder());
                heads.add(added);
                List<Head> chain = new ArrayList<>(descendants);
                chain.add(added);
                addParents(added, chain);
            }
        }
    }

    /** Foreign keys that lead in a circle would need parents without end, so the last one points back instead. */
    private static void closeCircle(Head child, Table.ForeignKey fk, Head parent) {
        for (int i = 0; i < fk.columns().size(); i++) {
            Term value = parent.terms().get(fk.parentColumns().get(i));
            if (value != null && child.relation().keyPosition(fk.columns().get(i)) < 0) {
                child.terms().put(fk.columns().get(i), value);
            }
        }
    }

    private static boolean is(Head head, Relation parent, Table.ForeignKey fk, List<Term> values) {
        return head.relation() == parent
                && head.terms().keySet().containsAll(fk.parentColumns())
                && Term.slotsOf(head.termsOf(fk.parentColumns())).equals(Term.slotsOf(values))
                // An unknown cell is named by its row's key, and is no copy of that.
                && IntStream.range(0, values.size())
                        .allMatch(i -> values.get(i) instanceof Term.Computed
                                == head.termsOf(fk.parentColumns()).get(i) instanceof Term.Computed);
    }

    private static Head parent(Relation parent, Table.ForeignKey fk, List<Term> values, List<Term> ifPlaceholder) {
        SortedMap<Integer, Term> terms = new TreeMap<>();
        for (int i = 0; i < values.size(); i++) {
            terms.put(fk.parentColumns().get(i), values.get(i));
        }
        for (int column : parent.table().key()) {
            long role = new Identifier(parent, column, fk.parentColumns()).role();
            terms.putIfAbsent(column, new Term.Invented(Names.Sort.NAMED, role, values));
        }
        return fill(parent, terms, ifPlaceholder);
    }
}
