package org.crosswalk.model.network;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.model.network.Mapping.Atom;
import org.crosswalk.model.network.Mapping.Term;
import org.crosswalk.model.value.Call;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Expression.Variable;
import org.crosswalk.model.value.Operator;
import org.crosswalk.model.value.Value;

/** Narrows a mapping to the rows and columns that an earlier one has selected too, by giving it that one's body as well. */
public final class Overlap {
    private final Mapping mapping;
    private final List<String> variables;
    private final List<Atom> body;
    private final List<Expression> conditions;
    /** The atoms on which one of the earlier mapping's has been laid. */
    private final Set<Integer> taken = new HashSet<>();
    /** What the earlier mapping's variables stand for. */
    private final Map<Integer, Expression> meanings = new HashMap<>();

    private Overlap(Mapping mapping) {
        this.mapping = mapping;
        variables = new ArrayList<>(mapping.variables());
        body = new ArrayList<>(mapping.body());
        conditions = new ArrayList<>(mapping.conditions());
    }

    /** It is the mapping itself if that selects nothing more, or if it cannot be seen to give all that the overlap does. */
    public static Mapping of(Mapping mapping, Mapping earlier) {
        if (Coverage.isCovered(mapping, List.of(earlier))) {
            return mapping;
        }
        Mapping both = new Overlap(mapping).with(earlier);
        return Coverage.isCovered(both, List.of(mapping)) ? both : mapping;
    }

    private Mapping with(Mapping earlier) {
        if (Collections.disjoint(tables(mapping), tables(earlier)) && !joinByHeads(earlier)) {
            List<Expression> never = List.of(new Expression.Literal(new Value.Bool(false)));
            return new Mapping(
                    mapping.name(), mapping.source(), mapping.target(), variables, body, never, mapping.head());
        }
        earlier.body().forEach(this::lay);
        earlier.conditions().forEach(condition -> conditions.add(Coverage.translated(condition, meanings)));
        requireSameKeys(earlier);
        Set<Integer> unsent = new HashSet<>();
        body.forEach(atom -> unsent.addAll(slots(atom)));
        for (Atom atom : earlier.head()) {
            for (int slot : slots(atom)) {
                if (meanings.get(slot) instanceof Expression sent) {
                    sent.slots().forEach(unsent::remove);
                }
            }
        }
        return new Mapping(
                mapping.name(),
                mapping.source(),
                mapping.target(),
                variables,
                body,
                conditions.stream().distinct().toList(),
                mapping.head().stream().map(atom -> without(atom, unsent)).toList());
    }

    /** A row that gets another key has no past under that, where it would meet the edits of the key's last owner. */
    private void requireSameKeys(Mapping earlier) {
        for (Atom own : mapping.head()) {
            if (headsFor(own.table(), mapping).size() == 1
                    && headsFor(own.table(), earlier).size() == 1) {
                for (Term was : headsFor(own.table(), earlier).getFirst().terms()) {
                    if (own.table().key().contains(was.column())
                            && meanings.keySet().containsAll(was.value().slots())) {
                        requireSame(own, was.column(), Coverage.translated(was.value(), meanings));
                    }
                }
            }
        }
    }

    private void requireSame(Atom head, int column, Expression earlier) {
        List<Integer> read = body.stream().flatMap(atom -> slots(atom).stream()).toList();
        head.terms().stream()
                .filter(term -> term.column() == column
                        && read.containsAll(term.value().slots())
                        && !term.value().equals(earlier))
                .forEach(term -> conditions.add(new Call(Operator.EQUAL, term.value(), earlier)));
    }

    private static List<Atom> headsFor(Table table, Mapping text) {
        return text.head().stream()
                .filter(atom -> atom.table().name().equals(table.name()))
                .toList();
    }

    private static List<String> tables(Mapping text) {
        return text.body().stream().map(atom -> atom.table().name()).toList();
    }

    /** Bodies without a common table meet in the rows that they give. Else each row would be joined with all. Returns whether they do. */
    private boolean joinByHeads(Mapping earlier) {
        for (Atom own : mapping.head()) {
            for (Atom other : earlier.head()) {
                if (own.table().name().equals(other.table().name())) {
                    own.terms().stream()
                            .filter(term -> saysWhichRow(own.table(), term) && isRead(term, mapping))
                            .forEach(term -> other.terms().stream()
                                    .filter(same -> same.column() == term.column() && isRead(same, earlier))
                                    .forEach(same -> meanings.putIfAbsent(
                                            same.value().slots().getFirst(), term.value())));
                }
            }
        }
        return !meanings.isEmpty();
    }

    private static boolean isRead(Term ofHead, Mapping text) {
        return ofHead.value() instanceof Variable(int slot)
                && text.body().stream().anyMatch(atom -> slots(atom).contains(slot));
    }

    private static boolean saysWhichRow(Table table, Term term) {
        return table.key().contains(term.column())
                || table.uniques().stream().anyMatch(unique -> unique.contains(term.column()));
    }

    /** On the first free atom of its table, or else beside the others. */
    private void lay(Atom earlier) {
        int place = 0;
        while (place < body.size()
                && (taken.contains(place)
                        || !body.get(place)
                                .table()
                                .name()
                                .equals(earlier.table().name()))) {
            place++;
        }
        if (place == body.size()) {
            body.add(new Atom(earlier.table(), List.of()));
        }
        taken.add(place);
        List<Term> terms = new ArrayList<>(body.get(place).terms());
        earlier.terms().forEach(term -> lay(term, terms));
        body.set(place, new Atom(body.get(place).table(), terms));
    }

    private void lay(Term earlier, List<Term> terms) {
        Expression own = terms.stream()
                .filter(term -> term.column() == earlier.column())
                .map(Term::value)
                .findFirst()
                .orElse(null);
        Expression wanted = earlier.value() instanceof Variable(int slot)
                ? meanings.computeIfAbsent(slot, _ -> own != null ? own : newVariable())
                : earlier.value();
        if (own == null) {
            terms.add(new Term(earlier.column(), wanted));
        } else if (!own.equals(wanted)) {
            conditions.add(new Call(Operator.EQUAL, own, wanted));
        }
    }

    private Variable newVariable() {
        variables.add("earlier_" + variables.size());
        return new Variable(variables.size() - 1);
    }

    /** The columns that say which row it is must stay. */
    private static Atom without(Atom head, Set<Integer> unsent) {
        Table table = head.table();
        return new Atom(
                table,
                head.terms().stream()
                        .filter(term ->
                                term.value().slots().stream().noneMatch(unsent::contains) || saysWhichRow(table, term))
                        .toList());
    }

    private static List<Integer> slots(Atom atom) {
        return atom.terms().stream()
                .flatMap(term -> term.value().slots().stream())
                .toList();
    }
}
