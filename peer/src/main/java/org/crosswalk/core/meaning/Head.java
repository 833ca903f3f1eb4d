package org.crosswalk.core.meaning;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Mapping.Atom;
import org.crosswalk.network.Mapping.Term;
import org.crosswalk.network.Table;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Expression.Literal;
import org.crosswalk.value.Expression.Variable;

/** What follows from the definition for one head atom. Its claims land in its table's columns, and then in those that its names need. */
public final class Head {
    /** An invented id that the receiver looks up by the values in the landing's columns {@code arguments}. */
    record Name(Table table, List<Integer> unique, List<Integer> arguments, int column) {}

    /** The atoms that open a mapping for a subject, the subject's variable, and that of its surrogate id or itself again. */
    public record Guard(List<Atom> atoms, int subject, int surrogate, Literal constant) {}

    public final int id;
    public final Mapping mapping;
    public final Atom atom;
    public final int table;
    public final List<Expression> terms = new ArrayList<>();
    public final List<Name> names = new ArrayList<>();
    public final List<Integer> key = new ArrayList<>();
    public final Set<Integer> bound = new HashSet<>();
    public final List<Atom> body;
    /** The atoms that its key determines. If those are not all, it is gathered. */
    public final Set<Integer> determined;

    public final boolean gathered;
    public final int driver;
    public final int anchor;
    public final Guard guard;
    public final int subjectColumn;
    public final List<List<Integer>> termSlots;
    /** The mapping's first head that is not gathered, if any. */
    public Head main;

    Head(int id, Mapping mapping, Atom atom, int table) {
        this.id = id;
        this.mapping = mapping;
        this.atom = atom;
        this.table = table;
        mapping.body().forEach(read -> bound.addAll(slots(read)));
        int width = atom.table().columns().size();
        for (int c = 0; c < width; c++) {
            boolean isDefault = term(atom, c) == null && atom.table().key().contains(c);
            terms.add(isDefault ? new Literal(atom.table().columns().get(c).defaultValue()) : term(atom, c));
        }
        for (int c = 0; c < width; c++) {
            name(c);
        }
        atom.table().key().forEach(this::addToKey);
        Set<Integer> used = new HashSet<>();
        terms.stream().filter(Objects::nonNull).forEach(term -> used.addAll(term.slots()));
        Set<Integer> inKey = new HashSet<>();
        key.forEach(c -> inKey.addAll(terms.get(c).slots()));
        body = bound.containsAll(used) ? needed(used) : mapping.body();
        determined = closure(bound.containsAll(inKey) ? inKey : bound);
        gathered = determined.size() < body.size();
        Comparator<Integer> byUse = Comparator.<Integer>comparingLong(
                        a -> slots(body.get(a)).stream().filter(used::contains).count())
                .thenComparing(Comparator.reverseOrder());
        driver = Collections.max(
                closure(bound),
                Comparator.<Integer>comparingInt(
                                a -> closure(slots(body.get(a))).size())
                        .thenComparing(byUse));
        anchor = !gathered ? driver : determined.stream().max(byUse).orElse(-1);
        guard = guard();
        subjectColumn = subjectColumn();
        termSlots = terms.stream()
                .map(term -> term == null ? List.<Integer>of() : term.slots())
                .toList();
    }

    public static Expression term(Atom atom, int column) {
        for (Term term : atom.terms()) {
            if (term.column() == column) {
                return term.value();
            }
        }
        return null;
    }

    public static Set<Integer> slots(Atom atom) {
        Set<Integer> slots = new HashSet<>();
        atom.terms().forEach(term -> slots.addAll(term.value().slots()));
        return slots;
    }

    private void name(int column) {
        Map.Entry<Atom, List<Integer>> naming = naming(terms.get(column), 0);
        if (naming != null) {
            terms.set(column, null);
            List<Integer> arguments = new ArrayList<>();
            for (int unique : naming.getValue()) {
                if (naming.getKey() != atom) {
                    terms.add(term(naming.getKey(), unique));
                }
                arguments.add(naming.getKey() == atom ? unique : terms.size() - 1);
                name(arguments.getLast());
            }
            names.add(new Name(naming.getKey().table(), naming.getValue(), arguments, column));
        }
    }

    /** The head atom whose key an invented variable is, with the first UNIQUE rule that it gives in full. */
    private Map.Entry<Atom, List<Integer>> naming(Expression term, int depth) {
        if (term instanceof Variable(int slot) && !bound.contains(slot) && depth < 4) {
            for (Atom other : mapping.head()) {
                if (other.table().key().size() == 1
                        && term.equals(term(other, other.table().key().getFirst()))) {
                    for (List<Integer> unique : other.table().uniques()) {
                        if (unique.stream()
                                .map(c -> term(other, c))
                                .allMatch(t ->
                                        t != null && (bound.containsAll(t.slots()) || naming(t, depth + 1) != null))) {
                            return Map.entry(other, unique);
                        }
                    }
                }
            }
        }
        return null;
    }

    Name nameOf(int column) {
        return names.stream().filter(name -> name.column == column).findFirst().orElse(null);
    }

    private void addToKey(int column) {
        if (nameOf(column) != null) {
            nameOf(column).arguments.forEach(this::addToKey);
        } else if (!key.contains(column)) {
            key.add(column);
        }
    }

    /** The body without the atoms that another one implies, as far as this head goes. */
    private List<Atom> needed(Set<Integer> used) {
        List<Atom> atoms = new ArrayList<>(mapping.body());
        for (int a = atoms.size() - 1; a >= 0; a--) {
            Atom spare = atoms.remove(a);
            Set<Integer> elsewhere = new HashSet<>(used);
            atoms.forEach(other -> elsewhere.addAll(slots(other)));
            mapping.conditions().forEach(condition -> elsewhere.addAll(condition.slots()));
            if (atoms.stream()
                    .noneMatch(other -> other.table() == spare.table()
                            && spare.terms().stream()
                                    .allMatch(t -> t.value().equals(term(other, t.column()))
                                            || t.value() instanceof Variable(int slot) && !elsewhere.contains(slot)))) {
                atoms.add(a, spare);
            }
        }
        return atoms;
    }

    private Set<Integer> closure(Set<Integer> variables) {
        Set<Integer> known = new HashSet<>(variables);
        Set<Integer> atoms = new TreeSet<>();
        for (int a = 0; a < body.size(); a++) {
            Atom read = body.get(a);
            List<List<Integer>> keys = new ArrayList<>(read.table().uniques());
            keys.add(read.table().key());
            if (!atoms.contains(a)
                    && (variables == bound
                            || variables.equals(slots(read)) && body.size() > 1 && determined != null
                            || keys.stream()
                                    .anyMatch(k -> k.stream()
                                            .map(c -> term(read, c))
                                            .allMatch(t -> t != null && known.containsAll(t.slots()))))) {
                atoms.add(a);
                known.addAll(slots(read));
                a = -1;
            }
        }
        return atoms;
    }

    private Guard guard() {
        for (Atom read : mapping.body()) {
            List<Integer> columns = read.table().key();
            for (int i = 0; i < 2 && columns.size() == 2; i++) {
                if (term(read, columns.get(i)) instanceof Variable v
                        && term(read, columns.get(1 - i)) instanceof Literal constant) {
                    Atom bare = new Atom(
                            read.table(), List.of(new Term(columns.get(i), v), new Term(columns.get(1 - i), constant)));
                    if (isSent(v.slot())) {
                        return new Guard(List.of(bare), v.slot(), v.slot(), constant);
                    }
                    for (Atom parent : mapping.body()) {
                        int id = parent.table().key().getFirst();
                        for (List<Integer> unique : parent.table().uniques()) {
                            if (v.equals(term(parent, id))
                                    && unique.size() == 1
                                    && term(parent, unique.getFirst()) instanceof Variable n
                                    && isSent(n.slot())) {
                                Atom lookUp = new Atom(
                                        parent.table(), List.of(new Term(id, v), new Term(unique.getFirst(), n)));
                                return new Guard(List.of(bare, lookUp), n.slot(), v.slot(), constant);
                            }
                        }
                    }
                }
            }
        }
        return null;
    }

    private boolean isSent(int slot) {
        return mapping.head().stream()
                .flatMap(head -> head.terms().stream())
                .anyMatch(term -> term.value().equals(new Variable(slot)));
    }

    /** The place in the landing's key that has the guard's subject, or -1. */
    public int subjectPlace() {
        for (int i = 0; guard != null && i < key.size(); i++) {
            if (terms.get(key.get(i)) instanceof Variable(int slot) && slot == guard.subject) {
                return i;
            }
        }
        return -1;
    }

    /** The column of its table that has the subject, or the id that stands for it; or -1. */
    public int subjectColumn() {
        int column = subjectPlace() < 0 ? -1 : key.get(subjectPlace());
        return column < atom.table().columns().size()
                ? column
                : names.stream()
                        .filter(name -> name.arguments.equals(List.of(column)))
                        .mapToInt(Name::column)
                        .findFirst()
                        .orElse(-1);
    }
}
