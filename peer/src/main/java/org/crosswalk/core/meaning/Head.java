package org.crosswalk.core.meaning;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.crosswalk.core.program.Atoms;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Mapping.Atom;
import org.crosswalk.model.network.Mapping.Term;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Expression.Literal;
import org.crosswalk.model.value.Expression.Variable;
import org.jspecify.annotations.Nullable;

/** What follows from the definition for one head atom. Its claims land in its table's columns, and then in those that its names need. */
@SuppressWarnings("ReferenceEquality") // A mapping may have the same atom twice.
public final class Head {
    /** An invented id that the receiver looks up by the values in the landing's columns {@code arguments}. */
    record Name(Table table, List<Integer> unique, List<Integer> arguments, int column) {}

    /** The atoms that open a mapping for a subject, the subject's variable, and that of its surrogate id or itself again. */
    public record Guard(List<Atom> atoms, int subject, int surrogate, Literal constant) {}

    public final int id;
    public final Mapping mapping;
    public final Atom atom;
    public final int table;
    public final List<@Nullable Expression> terms = new ArrayList<>();
    private final List<Name> names = new ArrayList<>();
    public final List<Integer> key = new ArrayList<>();
    private final Set<Integer> bound = new HashSet<>();
    private final List<Atom> body;
    /** The atoms that its key determines. If those are not all, it is gathered. */
    private final Set<Integer> determined;

    private final boolean gathered;
    private final int driver;
    public final @Nullable Guard guard;
    public final int subjectColumn;
    private final List<List<Integer>> termSlots;
    /** The mapping's first head that is not gathered, if any. */
    private @Nullable Head main;

    private List<Head> all = List.of();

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
            name(c, Set.of());
        }
        atom.table().key().forEach(this::addToKey);
        Set<Integer> used = new HashSet<>();
        terms.stream().filter(Objects::nonNull).forEach(term -> used.addAll(term.slots()));
        Set<Integer> inKey = new HashSet<>();
        key.forEach(c -> inKey.addAll(requireNonNull(terms.get(c)).slots()));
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
        guard = guard();
        subjectColumn = subjectColumn();
        termSlots = terms.stream()
                .map(term -> term == null ? List.<Integer>of() : term.slots())
                .toList();
    }

    static @Nullable Expression term(Atom atom, int column) {
        return Atoms.term(atom, column);
    }

    static Set<Integer> slots(Atom atom) {
        return Atoms.slots(atom);
    }

    /** {@code above} are the ids that this one helps to name, which cannot name it in turn. */
    private void name(int column, Set<Expression> above) {
        Map.Entry<Atom, List<Integer>> naming = naming(terms.get(column), above);
        if (naming != null) {
            Set<Expression> path = with(above, requireNonNull(terms.set(column, null)));
            List<Integer> arguments = new ArrayList<>();
            for (int unique : naming.getValue()) {
                if (naming.getKey() != atom) {
                    terms.add(term(naming.getKey(), unique));
                }
                arguments.add(naming.getKey() == atom ? unique : terms.size() - 1);
                name(arguments.getLast(), path);
            }
            names.add(new Name(naming.getKey().table(), naming.getValue(), arguments, column));
        }
    }

    private static Set<Expression> with(Set<Expression> some, Expression more) {
        return Sets.union(some, Set.of(more));
    }

    /** The head atom whose key an invented variable is, with the first UNIQUE rule that it gives in full. */
    private Map.@Nullable Entry<Atom, List<Integer>> naming(@Nullable Expression term, Set<Expression> above) {
        if (term instanceof Variable(int slot) && !bound.contains(slot) && !above.contains(term)) {
            for (Atom other : mapping.head()) {
                if (other.table().key().size() == 1
                        && term.equals(term(other, other.table().key().getFirst()))) {
                    for (List<Integer> unique : other.table().uniques()) {
                        if (unique.stream()
                                .map(c -> term(other, c))
                                .allMatch(t -> t != null
                                        && (bound.containsAll(t.slots()) || naming(t, with(above, term)) != null))) {
                            return Map.entry(other, unique);
                        }
                    }
                }
            }
        }
        return null;
    }

    /** False if another atom implies this one, as far as this head goes. */
    public boolean needs(Atom read) {
        return body.stream().anyMatch(atom -> atom == read);
    }

    public boolean isDrivenBy(Atom read) {
        return body.get(driver) == read;
    }

    /** Whether it only repeats a parent beside the mapping's main row. */
    public boolean repeatsParent() {
        return gathered && main != null;
    }

    /** The heads of its mapping that repeat a parent beside it. */
    public List<Head> repeatedParents() {
        return main != this
                ? List.of()
                : all.stream().filter(Head::repeatsParent).toList();
    }

    /** Whether it gives this column of its table, outside the key. */
    public boolean isCell(int column) {
        return column < atom.table().columns().size() && terms.get(column) != null && !key.contains(column);
    }

    public IntStream cells() {
        return IntStream.range(0, terms.size()).filter(this::isCell);
    }

    /** Whether the column is made from this variable. */
    public boolean reads(int column, int slot) {
        return termSlots.get(column).contains(slot);
    }

    /** Tells the heads of one mapping of each other. */
    static void join(Head[] heads) {
        List<Head> all = List.of(heads);
        Head main = all.stream()
                .filter(head -> !head.gathered)
                .max(Comparator.comparingInt(head -> head.body.size()))
                .orElse(null);
        for (Head head : heads) {
            head.main = main;
            head.all = all;
        }
    }

    private @Nullable Name nameOf(int column) {
        return names.stream().filter(name -> name.column == column).findFirst().orElse(null);
    }

    private void addToKey(int column) {
        if (nameOf(column) instanceof Name name) {
            name.arguments.forEach(this::addToKey);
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
                                            || (t.value() instanceof Variable(int slot)
                                                    && !elsewhere.contains(slot))))) {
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
                            || (variables.equals(slots(read)) && body.size() > 1 && determined != null)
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

    private @Nullable Guard guard() {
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
    private int subjectColumn() {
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
