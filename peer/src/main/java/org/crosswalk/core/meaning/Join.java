package org.crosswalk.core.meaning;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.crosswalk.core.program.Atlas;
import org.crosswalk.core.program.Atoms;
import org.crosswalk.core.program.Rule;
import org.crosswalk.model.network.Mapping.Atom;
import org.crosswalk.model.network.Mapping.Term;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Call;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Expression.Literal;
import org.crosswalk.model.value.Expression.Variable;
import org.crosswalk.model.value.Junction;
import org.crosswalk.model.value.Operator;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** How a rule's matches are found from a row of its driver. Each step uses all that is known by then, conditions included. */
final class Join {
    /** Finds an atom's rows under the values of these terms. */
    record Step(int atom, Access access, List<Expression> probes) {}

    /** A first step that rules share which differ only in their guard's constant. It finds the guards by a column of the driver. */
    record Switch(Access access, int driverColumn, int constantColumn) {}

    /** A later step that finds a row by a column of the driver and a constant, as for a guard with an id. Without that row there is no match. */
    record Sieve(Access access, int driverColumn, Value constant) {
        boolean mayPass(Image driver, Tables tables) {
            Value subject = access.probe(0, driver.values()[driverColumn]);
            List<Value> spellings = access.rel().mayBeUnknown[access.columns()[0]]
                    ? tables.binding.spellings(subject)
                    : List.of(subject);
            for (int i = 0; i < spellings.size(); i++) {
                if (tables.world.mayFind(access, spellings.get(i), constant)) {
                    return true;
                }
            }
            return false;
        }
    }

    // Ranks above any count of columns.
    private static final int GUARD = Integer.MAX_VALUE;
    private static final int BY_KEY = GUARD - 1;
    private static final int BY_UNIQUE = GUARD - 2;

    final Rule rule;
    /** The atom that it starts from: the driver, or for ghosts another twin. */
    final int start;

    final List<Step> steps = new ArrayList<>();
    /** For each step, the conditions that can first be decided just before it. A row meets a rule for each laptop, and few select it. */
    final List<List<Expression>> decidable = new ArrayList<>();
    /** Those by which the atom that it starts from refers to the others. */
    final List<Table.ForeignKey> references;
    /** For each body atom, whether each column of its key stands in the head. */
    final boolean[][] isKeySelected;
    /** For each body atom, whether it is still joined once its row has lost its support. */
    final boolean[] lingers;

    /** Null unless a guard's constant picks this rule. */
    @Nullable
    Switch guard;

    @Nullable
    Value guardConstant;

    @Nullable
    Sieve sieve;

    /** While it is planned: the variables that have values, and the equations among the conditions, each both ways round. */
    private final Set<Integer> known;

    private final List<List<Expression>> equations = new ArrayList<>();

    Join(Rule rule, int start, Plan plan) {
        this.rule = rule;
        this.start = start;
        known = Atoms.slots(rule.body.get(start));
        rule.mapping.conditions().forEach(this::findEquations);
        isKeySelected = rule.body.stream().map(this::selectedOfKey).toArray(boolean[][]::new);
        lingers = new boolean[rule.body.size()];
        rule.atoms()
                .forEach(atom ->
                        lingers[atom] = rule.isImplied[atom] && (plan.atlas.isCyclic(rule) || isReadForItsName(atom)));
        references = rule.body.stream()
                .flatMap(atom -> Stream.ofNullable(Rule.reference(rule.body.get(start), atom)))
                .toList();
        List<Expression> undecided = new ArrayList<>(rule.mapping.conditions());
        List<Integer> open =
                new ArrayList<>(rule.atoms().filter(atom -> atom != start).toList());
        while (!open.isEmpty()) {
            decidable.add(undecided.stream()
                    .filter(test -> known.containsAll(test.slots()))
                    .toList());
            undecided.removeAll(decidable.getLast());
            Integer next =
                    Collections.max(open, Comparator.comparingInt(this::rank).thenComparing(Comparator.reverseOrder()));
            open.removeIf(next::equals);
            Rel rel = plan.rel(rule.body.get(next).table().name());
            steps.add(isSwitch(next) && steps.isEmpty() ? switchStep(next, rel) : step(next, rel));
            steps.getLast().access.isWatched = true;
            known.addAll(Atoms.slots(rule.body.get(next)));
        }
    }

    /** Such a join only spells a child's reference in another way. */
    private boolean isReadForItsName(int atom) {
        return rule.body.get(atom).table().uniques().stream()
                .anyMatch(unique -> !Collections.disjoint(unique, rule.valuesRead(atom)));
    }

    private boolean[] selectedOfKey(Atom atom) {
        List<Integer> key = atom.table().key();
        boolean[] isSelected = new boolean[key.size()];
        for (int i = 0; i < isSelected.length; i++) {
            isSelected[i] = Atlas.isSelected(rule, Atoms.term(atom, key.get(i)));
        }
        return isSelected;
    }

    private void findEquations(Expression condition) {
        if (condition instanceof Junction(boolean isOr, List<Expression> operands) && !isOr) {
            operands.forEach(this::findEquations);
        } else if (condition instanceof Call(Operator operator, List<Expression> sides) && operator == Operator.EQUAL) {
            equations.add(sides);
            equations.add(sides.reversed());
        }
    }

    /** Which atom to find next: the guard, since it rejects most; then one with a whole key or UNIQUE rule; then the one with the most joined columns. */
    private int rank(int position) {
        Atom atom = rule.body.get(position);
        Map<Integer, Expression> probes = probes(atom);
        if (isSwitch(position)) {
            return GUARD;
        } else if (probes.keySet().containsAll(atom.table().key())) {
            return BY_KEY;
        } else if (atom.table().uniques().stream().anyMatch(probes.keySet()::containsAll)) {
            return BY_UNIQUE;
        }
        return (int) probes.values().stream()
                        .filter(probe -> !probe.slots().isEmpty())
                        .count()
                + computed(atom).size();
    }

    /** Its key is a variable of the driver, and the name of the mapping's target. */
    private boolean isSwitch(int position) {
        Atom atom = rule.body.get(position);
        List<Expression> key = atom.table().key().stream()
                .map(column -> Atoms.term(atom, column))
                .toList();
        return key.size() == 2
                && !rule.isImplied[position]
                && key.contains(new Literal(new Value.Text(rule.mapping.target())))
                && key.stream()
                        .anyMatch(term -> term instanceof Variable(int slot)
                                && Atoms.slots(rule.body.get(start)).contains(slot));
    }

    private Step switchStep(int position, Rel rel) {
        Atom atom = rule.body.get(position);
        int constant = Atoms.term(atom, rel.key[0]) instanceof Literal ? 0 : 1;
        Expression subject = Atoms.term(atom, rel.key[1 - constant]);
        int driverColumn = rule.body.get(start).terms().stream()
                .filter(term -> term.value().equals(subject))
                .findFirst()
                .orElseThrow()
                .column();
        guard = new Switch(rel.access(List.of(rel.key[1 - constant])), driverColumn, rel.key[constant]);
        guardConstant = ((Literal) requireNonNull(Atoms.term(atom, rel.key[constant]))).value();
        return new Step(position, guard.access, List.of(subject));
    }

    private Step step(int position, Rel rel) {
        Atom atom = rule.body.get(position);
        Map<Integer, Expression> probes = probes(atom);
        for (List<Integer> unique : atom.table().uniques()) {
            if (probes.keySet().containsAll(unique)
                    && !probes.keySet().containsAll(atom.table().key())) {
                probes.keySet().retainAll(unique);
            }
        }
        Map<Integer, List<Expression>> computed = computed(atom);
        computed.keySet().removeIf(column -> probes.containsKey(column) || rel.mayBeUnknown[column]);
        if (computed.isEmpty() || probes.keySet().containsAll(atom.table().key())) {
            Access access = constantOf(probes, rel) instanceof Integer constant
                    ? byConstant(position, rel, probes, constant)
                    : rel.access(probes.keySet());
            return new Step(
                    position,
                    access,
                    Arrays.stream(access.columns()).mapToObj(probes::get).toList());
        }
        computed.forEach((column, sides) -> probes.put(column, sides.getLast()));
        List<Expression> functions = probes.keySet().stream()
                .map(column ->
                        computed.containsKey(column) ? computed.get(column).getFirst() : null)
                .toList();
        return new Step(
                position, rel.access(Rel.ints(probes.keySet()), functions, false), List.copyOf(probes.values()));
    }

    /** The column that must have a text, if one other is probed, and the two are not both of the key. Else null. */
    private static @Nullable Integer constantOf(Map<Integer, Expression> probes, Rel rel) {
        List<Integer> constants = probes.keySet().stream()
                .filter(column -> probes.get(column) instanceof Literal(Value.Text _) && !rel.mayBeUnknown[column])
                .toList();
        return probes.size() == 2
                        && constants.size() == 1
                        && !probes.keySet().containsAll(rel.table.key())
                        && !rel.table.key().containsAll(probes.keySet())
                ? constants.getFirst()
                : null;
    }

    private Access byConstant(int position, Rel rel, Map<Integer, Expression> probes, int constantColumn) {
        int subject = probes.keySet().stream()
                .filter(column -> column != constantColumn)
                .findFirst()
                .orElseThrow();
        Access access = rel.access(new int[] {subject, constantColumn}, List.of(), false);
        Value constant =
                access.probe(1, requireNonNull(probes.get(constantColumn)).evaluate(new Value[0]));
        access.constants.add(constant);
        for (Term term : rule.body.get(start).terms()) {
            if (sieve == null
                    && !rule.deduces
                    && !rule.isImplied[position]
                    && term.value() instanceof Variable
                    && term.value().equals(probes.get(subject))) {
                sieve = new Sieve(access, term.column(), constant);
            }
        }
        return access;
    }

    /** By column: a term that is known, and that the column must equal. */
    private Map<Integer, Expression> probes(Atom atom) {
        Map<Integer, Expression> probes = new TreeMap<>();
        for (Term term : atom.terms()) {
            if (known.containsAll(term.value().slots())) {
                probes.put(term.column(), term.value());
            }
            equations.stream()
                    .filter(sides -> sides.getFirst().equals(term.value())
                            && known.containsAll(sides.getLast().slots()))
                    .forEach(sides -> probes.putIfAbsent(term.column(), sides.getLast()));
        }
        return probes;
    }

    /** By column: a function of it, and a known term that this must equal. */
    private Map<Integer, List<Expression>> computed(Atom atom) {
        Map<Integer, List<Expression>> computed = new TreeMap<>();
        for (Term term : atom.terms()) {
            for (List<Expression> sides :
                    known.containsAll(term.value().slots()) ? List.<List<Expression>>of() : equations) {
                if (!(sides.getFirst() instanceof Variable)
                        && sides.getFirst().slots().equals(term.value().slots())
                        && !sides.getLast().slots().isEmpty()
                        && known.containsAll(sides.getLast().slots())) {
                    computed.putIfAbsent(term.column(), sides);
                }
            }
        }
        return computed;
    }
}
