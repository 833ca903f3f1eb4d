package org.crosswalk.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Value;
import org.crosswalk.value.ValueException;

/**
 * Which real values of a column a peer's rules can tell apart, other than by carrying them. A value that loses to one that
 * they cannot tell from it may go on passing. That matters, because a correction often finds its way home only by rows that
 * the old value supports, and stopping that would take the correction away again.
 */
public final class Distinctions {
    /** For each column, the questions that rules ask of its values. */
    private final Map<Flows.Column, List<Function<Value, Object>>> questions = new HashMap<>();

    /** The columns that rules join by, and whose value can come back to them. */
    private final Set<Flows.Column> returning = new HashSet<>();

    /** Those that rules ask anything of. */
    private final Set<Flows.Column> asked;

    Distinctions(List<Rule> rules, List<Relation> relations, Flows flows) {
        for (Rule rule : rules) {
            for (int atom = 0; atom < rule.body().atoms().size(); atom++) {
                for (Body.Use use : rule.body().atoms().get(atom).cells()) {
                    add(rule, atom, use);
                }
            }
            rule.cells().stream()
                    .filter(cell -> cell.carriers().cycle().exists())
                    .flatMap(cell -> cell.carriers().inputs().stream())
                    .map(Carriers.Input::read)
                    .filter(read -> read.slot() >= 0 && rule.structural().get(read.slot()))
                    .forEach(read -> returning.add(new Flows.Column(
                            rule.body().atoms().get(read.atom()).relation(), read.column())));
        }
        asked = Set.copyOf(questions.keySet());
        for (Relation relation : relations) {
            for (int column = 0; column < relation.table().columns().size(); column++) {
                if (flows.mayBeBindable(relation, column)) {
                    // Its winner is evidence of what a placeholder stands for.
                    ask(relation, column, value -> value);
                }
            }
        }
    }

    /**
     * Whether the losers of a column go on passing when another peer's correction has put an invented id there. That peer has the row
     * only by a join with the old parent, and the new parent is there only while it has the row. With a real id the new parent may well
     * be there anyway, so the losers are stopped if any rule can tell.
     */
    public boolean supportsInventedParent(Relation relation, int column, Value winner) {
        Flows.Column cell = new Flows.Column(relation, column);
        return returning.contains(cell) && !(winner.isReal() && asked.contains(cell));
    }

    public boolean tellApart(Relation relation, int column, Value a, Value b) {
        return questions.getOrDefault(new Flows.Column(relation, column), List.of()).stream()
                .anyMatch(question -> !question.apply(a).equals(question.apply(b)));
    }

    /** How many questions each column is asked. Given the rules, that says what they are. */
    public SortedMap<String, Integer> outline() {
        SortedMap<String, Integer> counts = new TreeMap<>();
        questions.forEach((column, all) -> counts.put(column.relation().name(column.column()), all.size()));
        returning.forEach(column -> counts.put(column.relation().name(column.column()) + " returns", 1));
        return counts;
    }

    private void add(Rule rule, int index, Body.Use use) {
        Body body = rule.body();
        Body.Atom atom = body.atoms().get(index);
        int slot = use.slot();
        if (Term.slotsOf(rule.ifPlaceholder()).equals(List.of(slot))) {
            return;
        }
        Set<Integer> dependent = new HashSet<>(List.of(slot));
        List<Body.Atom> lookUps = body.atoms().stream()
                .filter(other -> isLookUp(atom, use, other) && alwaysAnswers(rule, other))
                .toList();
        lookUps.forEach(lookUp -> lookUp.slots().forEach(dependent::add));
        long uses = body.atoms().stream()
                .flatMap(Body.Atom::slots)
                .filter(used -> used == slot)
                .count();
        Rule.Read read = new Rule.Read(index, use.column(), slot);
        boolean isOnlyCarried = rule.target() != null
                && body.constants().get(slot) == null
                && uses == 1 + lookUps.size()
                && dependent.stream()
                        .noneMatch(other -> other != slot && rule.structural().get(other))
                && !Term.slotsOf(rule.key()).contains(slot)
                && body.conditions().stream()
                        .noneMatch(condition -> condition.slots().contains(slot)
                                && condition.slots().size() > 1)
                && rule.cells().stream()
                        .allMatch(cell -> cell.carrier().equals(read)
                                || isAnswerTo(read, cell)
                                || cell.term().slots().stream().noneMatch(dependent::contains));
        if (!isOnlyCarried) {
            ask(atom.relation(), use.column(), value -> value);
            return;
        }
        for (Expression condition : body.conditions()) {
            if (condition.slots().contains(slot)) {
                ask(atom.relation(), use.column(), value -> evaluate(condition, slot, value));
            }
        }
        for (Rule.Cell cell : rule.cells()) {
            if (cell.term() instanceof Term.Computed term
                    && term.converts()
                    && term.slots().contains(slot)) {
                boolean isAlone = term.slots().size() == 1;
                ask(
                        atom.relation(),
                        use.column(),
                        value -> isAlone
                                ? evaluate(term.expression(), slot, value).map(Value::isReal)
                                : value);
            }
        }
    }

    /** Whether a cell repeats one that this read carries, with the looked-up value as its carrier. */
    private static boolean isAnswerTo(Rule.Read asker, Rule.Cell cell) {
        return cell.carriers().placeOf(asker) >= 0
                && cell.carriers().roleOf(cell.carrier()).isLookedUp();
    }

    /** Whether a foreign key promises that the other atom has a row for every value of this cell. A winner without one is held here.
     */
    private static boolean isLookUp(Body.Atom atom, Body.Use use, Body.Atom other) {
        return other.key().equals(List.of(use.slot()))
                && atom.relation().table().foreignKeys().stream()
                        .anyMatch(key -> key.columns().equals(List.of(use.column()))
                                && key.parent().equals(other.relation().table().name())
                                && key.parentColumns()
                                        .equals(other.relation().table().key()));
    }

    /** Whether no row of a look-up table can give a NULL, which is no entry and so would not beat the loser further on. */
    private static boolean alwaysAnswers(Rule rule, Body.Atom lookUp) {
        List<Integer> answers = lookUp.cells().stream().map(Body.Use::slot).toList();
        return answers.stream().noneMatch(rule.body()::mayBeNull)
                && rule.cells().stream()
                        .noneMatch(cell -> cell.term() instanceof Term.Computed term
                                && term.slots().stream().anyMatch(answers::contains)
                                && mentionsNull(term.expression()));
    }

    /** Only such an expression can make NULL of real values. A CASE without ELSE is one. */
    static boolean mentionsNull(Expression expression) {
        return expression.equals(new Expression.Literal(Value.NULL))
                || expression.operands().stream().anyMatch(Distinctions::mentionsNull);
    }

    /** Empty if it cannot be computed. */
    private static Optional<Value> evaluate(Expression expression, int slot, Value value) {
        Value[] slots = new Value[slot + 1];
        slots[slot] = value;
        try {
            return Optional.of(expression.evaluate(slots));
        } catch (ValueException e) {
            return Optional.empty();
        }
    }

    private void ask(Relation relation, int column, Function<Value, Object> question) {
        questions
                .computeIfAbsent(new Flows.Column(relation, column), _ -> new ArrayList<>())
                .add(question);
    }
}
