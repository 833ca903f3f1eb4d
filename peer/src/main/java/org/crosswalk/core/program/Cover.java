package org.crosswalk.core.program;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.network.Mapping.Atom;
import org.crosswalk.model.network.Mapping.Term;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Call;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Expression.Variable;
import org.crosswalk.model.value.Junction;
import org.jspecify.annotations.Nullable;

/**
 * Shows that a head only names a parent, like {@code student(id: s, no: n)} beside an exam: another mapping states that row whenever this one has a
 * match.
 *
 * @param rule the other mapping
 * @param unread the parents of this match's rows that the other mapping reads, and this one does not
 */
public record Cover(Rule rule, List<Parent> unread) {
    /** The row that a body atom refers to. */
    public record Parent(int atom, Table.ForeignKey reference) {}

    /** What is known of a row that is there whenever a mapping has a match. It is a body atom, or else that {@code parent} or one above it. */
    private record Fact(
            String table,
            Map<Integer, Expression> terms,
            @Nullable Parent parent) {
        static Fact of(Table.ForeignKey reference, Map<Integer, Expression> child, Parent parent) {
            Map<Integer, Expression> terms = new HashMap<>();
            for (int i = 0; i < reference.columns().size(); i++) {
                terms.put(
                        reference.parentColumns().get(i),
                        requireNonNull(child.get(reference.columns().get(i))));
            }
            return new Fact(reference.parent(), terms, parent);
        }
    }

    /** {@code others} are the heads of the same peer that write the same table. */
    static List<Cover> of(Target head, List<Target> others, Ancestors ancestors) {
        List<Cover> covers = new ArrayList<>();
        for (Target other : isBareParent(head) || isRepeatedParent(head) ? others : List.<Target>of()) {
            if (!isBareParent(other)
                    && (isBareParent(head) || !other.gathers)
                    && other.rule != head.rule
                    && other.identity.equals(head.identity)) {
                search(head, other, facts(head.rule, ancestors), List.of(), Map.of())
                        .findFirst()
                        .ifPresent(covers::add);
            }
        }
        return covers;
    }

    /**
     * A head may be there only to name the id of another that only names a parent, like the student of a remark's exam. Whatever states that parent
     * has to name this row itself. All heads of the mapping must have their own covers by now.
     */
    public static List<Cover> withThoseOfItsChildren(Target head) {
        if (!head.covers.isEmpty() || !head.isBare || head.namesakeIfDirect() != null) {
            return head.covers;
        }
        List<List<Cover>> theirs = head.rule.targets.stream()
                .filter(child -> Rule.reference(child.atom, head.atom) != null)
                .map(child -> isNamedBy(child, head) ? withThoseOfItsChildren(child) : List.<Cover>of())
                .toList();
        return theirs.isEmpty() || theirs.stream().anyMatch(List::isEmpty) ? List.of() : theirs.getFirst();
    }

    private static boolean isNamedBy(Target child, Target parent) {
        List<Integer> reference =
                requireNonNull(Rule.reference(child.atom, parent.atom)).columns();
        return child.isBare
                && child.identity.containsAll(reference)
                && !child.atom.table().name().equals(parent.atom.table().name())
                && reference.stream()
                        .allMatch(column ->
                                Atoms.term(child.atom, column) instanceof Expression id && child.rule.isInvented(id));
    }

    static boolean isBareParent(Target head) {
        return head.atom.terms().stream().allMatch(term -> identifies(head, term)) && isParent(head);
    }

    /** Like a student whose name stands on each of her exams. */
    private static boolean isRepeatedParent(Target head) {
        return head.gathers && isParent(head);
    }

    /** The parent at the sender by whose name a head gathers its row from children, or null. */
    static @Nullable Parent namesake(Target head, Ancestors ancestors) {
        Atom child = head.rule.body.get(head.anchor);
        List<@Nullable Expression> name = head.identity.stream()
                .map(column -> Atoms.term(head.atom, column))
                .toList();
        List<Table.ForeignKey> keys = child.table().foreignKeys();
        return Stream.concat(keys.stream(), keys.stream().flatMap(key -> ancestors.through(key).stream()))
                .filter(key -> isRepeatedParent(head)
                        && !name.isEmpty()
                        && key.columns().stream()
                                .map(column -> Atoms.term(child, column))
                                .toList()
                                .equals(name))
                .findFirst()
                .map(key -> new Parent(head.anchor, key))
                .orElse(null);
    }

    private static boolean isParent(Target head) {
        return head.rule.targets.stream()
                .anyMatch(child -> Rule.reference(child.atom, head.atom) != null || spellsTheIdOf(child.atom, head));
    }

    /** As an exam does that of its course, if it refers to a section by course and term. */
    private static boolean spellsTheIdOf(Atom child, Target head) {
        return head.atom.table().key().size() == 1
                && Atoms.term(head.atom, head.atom.table().key().getFirst()) instanceof Variable(int id)
                && head.atom.equals(head.rule.owner(id))
                && !head.rule.bound.contains(id)
                && child.table().foreignKeys().stream()
                        .filter(key -> key.columns().size() > 1)
                        .flatMap(key -> key.columns().stream())
                        .anyMatch(column -> new Variable(id).equals(Atoms.term(child, column)));
    }

    private static boolean identifies(Target head, Term term) {
        return head.identity.contains(term.column()) || head.atom.table().key().contains(term.column());
    }

    /** Gives each further atom of the other's body a fact. {@code meant} has this mapping's terms for the other's variables. */
    private static Stream<Cover> search(
            Target head, Target other, List<Fact> facts, List<Fact> used, Map<Integer, Expression> meant) {
        if (used.size() == other.rule.body.size()) {
            return givesTheSameRow(head, other, meant)
                    ? Stream.of(new Cover(
                            other.rule,
                            used.stream()
                                    .map(Fact::parent)
                                    .filter(Objects::nonNull)
                                    .toList()))
                    : Stream.empty();
        }
        Atom atom = other.rule.body.get(used.size());
        return facts.stream().flatMap(fact -> {
            Map<Integer, Expression> more = new HashMap<>(meant);
            return fits(atom, fact, more)
                    ? search(
                            head,
                            other,
                            facts,
                            Stream.concat(used.stream(), Stream.of(fact)).toList(),
                            more)
                    : Stream.empty();
        });
    }

    private static boolean fits(Atom atom, Fact fact, Map<Integer, Expression> meant) {
        boolean fits = atom.table().name().equals(fact.table);
        for (Term term : atom.terms()) {
            // A column of which nothing is known equals no other.
            Expression known = fact.terms.getOrDefault(term.column(), new Variable(-1 - meant.size()));
            fits &= (term.value() instanceof Variable(int slot) && meant.putIfAbsent(slot, known) == null)
                    || isSame(term.value(), known, meant);
        }
        return fits;
    }

    private static List<Fact> facts(Rule rule, Ancestors ancestors) {
        List<Fact> facts = new ArrayList<>();
        for (Atom atom : rule.body) {
            facts.add(new Fact(
                    atom.table().name(),
                    atom.terms().stream().collect(Collectors.toMap(Term::column, Term::value)),
                    null));
        }
        for (int atom = 0; atom < rule.body.size(); atom++) {
            for (Table.ForeignKey key : rule.body.get(atom).table().foreignKeys()) {
                Map<Integer, Expression> child = facts.get(atom).terms;
                if (child.keySet().containsAll(key.columns())) {
                    // A parent that speaks for itself has its own parents.
                    Parent parent = new Parent(atom, key);
                    ancestors.through(key).forEach(reference -> facts.add(Fact.of(reference, child, parent)));
                }
            }
        }
        return facts;
    }

    private static boolean givesTheSameRow(Target head, Target other, Map<Integer, Expression> meant) {
        return other.rule.mapping.conditions().stream()
                        .allMatch(theirs ->
                                head.rule.mapping.conditions().stream().anyMatch(mine -> isSame(theirs, mine, meant)))
                && head.atom.table().key().stream()
                        .allMatch(column -> isSameValue(
                                head.rule,
                                Atoms.term(head.atom, column),
                                other.rule,
                                Atoms.term(other.atom, column),
                                meant));
    }

    /** Two invented ids are the same if their names are. */
    private static boolean isSameValue(
            Rule rule,
            @Nullable Expression mine,
            Rule other,
            @Nullable Expression theirs,
            Map<Integer, Expression> meant) {
        if (mine == null || theirs == null) {
            return Objects.equals(mine, theirs);
        } else if (!rule.isInvented(mine) || !other.isInvented(theirs)) {
            return isSame(theirs, mine, meant);
        }
        int id = mine.slots().getFirst();
        int theirId = theirs.slots().getFirst();
        return !rule.naming(id).isEmpty()
                && rule.naming(id).equals(other.naming(theirId))
                && rule.naming(id).stream()
                        .allMatch(column -> isSameValue(
                                rule,
                                Atoms.term(rule.holder(id), column),
                                other,
                                Atoms.term(other.holder(theirId), column),
                                meant));
    }

    private static boolean isSame(Expression theirs, Expression mine, Map<Integer, Expression> meant) {
        return switch (theirs) {
            case Variable(int slot) -> mine.equals(meant.get(slot));
            case Call call ->
                mine instanceof Call same
                        && call.operator() == same.operator()
                        && areSame(call.operands(), same.operands(), meant);
            case Junction junction ->
                mine instanceof Junction same
                        && junction.decisive() == same.decisive()
                        && areSame(junction.operands(), same.operands(), meant);
            default -> theirs.slots().isEmpty() && theirs.equals(mine);
        };
    }

    private static boolean areSame(List<Expression> theirs, List<Expression> mine, Map<Integer, Expression> meant) {
        return theirs.size() == mine.size()
                && IntStream.range(0, mine.size()).allMatch(i -> isSame(theirs.get(i), mine.get(i), meant));
    }
}
