package org.crosswalk.plan;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosswalk.plan.Carriers.Input;
import org.crosswalk.plan.Carriers.Role;
import org.crosswalk.plan.Flows.Column;
import org.crosswalk.plan.Rule.Read;

/**
 * Which cells of the whole network are inputs of which, and so which inputs may carry a value. One that can flow back into an
 * input belongs to that input, or it would not be known when it comes home.
 */
final class InputFlows {
    private final SetMultimap<Column, Column> inputsOf = LinkedHashMultimap.create();
    private final Map<Column, Integer> cycles;

    /** The columns that an expression combines with another, where the result can flow back into both. */
    private final Set<Column> combined = new HashSet<>();

    /** The cycles on which some mapping does more than copy a value. */
    private final Set<Integer> changingCycles = new HashSet<>();

    /** The tables for whose rows some mapping invents ids. Such a row is asked like a look-up table, and yet corrected like a parent. */
    private final Set<Relation> withInventedIds = new HashSet<>();

    InputFlows(Map<Body, List<Head>> mappings) {
        mappings.values().stream()
                .flatMap(List::stream)
                .filter(head -> head.ifPlaceholder().isEmpty()
                        && !head.key().stream().allMatch(Term.Computed.class::isInstance))
                .forEach(head -> withInventedIds.add(head.relation()));
        List<Map.Entry<Column, List<Column>>> combinations = new ArrayList<>();
        SetMultimap<Column, Column> changes = LinkedHashMultimap.create();
        mappings.forEach(
                (body, heads) -> heads.forEach(head -> add(new Inputs(body, head), head, combinations, changes)));
        SetMultimap<Column, Column> outputsOf = Multimaps.invertFrom(inputsOf, LinkedHashMultimap.create());
        cycles = Cycles.of(inputsOf.keySet(), inputsOf::get, outputsOf::get);
        changes.forEach((head, input) -> {
            if (shareCycle(input, head)) {
                changingCycles.add(cycles.get(head));
            }
        });
        for (Map.Entry<Column, List<Column>> each : combinations) {
            List<Column> parts = each.getValue().stream()
                    .filter(operand -> shareCycle(operand, each.getKey()))
                    .toList();
            combined.addAll(parts.size() > 1 ? parts : List.of());
        }
    }

    /** {@code changesKeys} says whether the rule is on a cycle that may bring a row back under another key. */
    Carriers carriers(Inputs inputs, Column head, Term term, boolean changesKeys) {
        Carriers asked = ofOperands(inputs, head, term, changesKeys);
        List<Read> answers = correctableAnswers(inputs, term);
        boolean returns = answers.stream().anyMatch(read -> shareCycle(inputs.columnOf(read), head));
        return new Carriers(
                Stream.concat(
                                asked.inputs().stream(),
                                answers.stream()
                                        .map(read -> new Input(
                                                read, isUnique(inputs.columnOf(read)) ? Role.NAME : Role.ANSWER)))
                        .toList(),
                returns && !asked.cycle().exists() ? Carriers.Cycle.PLAIN : asked.cycle());
    }

    private static boolean isUnique(Column column) {
        return column.relation().table().uniques().stream().anyMatch(unique -> unique.contains(column.column()));
    }

    private List<Read> correctableAnswers(Inputs inputs, Term term) {
        return term instanceof Term.Computed
                ? inputs.answers(term).stream()
                        .filter(read ->
                                withInventedIds.contains(inputs.columnOf(read).relation()))
                        .toList()
                : List.of();
    }

    private Carriers ofOperands(Inputs inputs, Column head, Term term, boolean changesKeys) {
        List<Read> operands = inputs.operands(term);
        if (operands.isEmpty()) {
            return Carriers.only(inputs.row(term));
        }
        List<Read> choosers = inputs.choosers(operands);
        Predicate<Read> returns = read -> shareCycle(inputs.columnOf(read), head);
        List<Read> onCycle = (operands.stream().anyMatch(returns) ? operands : choosers)
                .stream().filter(returns).toList();
        if (onCycle.isEmpty()) {
            return new Carriers(join(operands, choosers, Role.CHOOSER), Carriers.Cycle.NONE);
        }
        List<Column> columns = onCycle.stream().map(inputs::columnOf).toList();
        List<Read> added = operands.stream()
                .filter(read -> read.atom() == inputs.driver && !returns.test(read))
                .filter(read -> isIndependent(inputs.columnOf(read), columns, head))
                .toList();
        Predicate<Column> isInTarget = column -> column.relation().equals(head.relation());
        boolean splits = combined.contains(head);
        // Under a chooser's stamp a value is not known when it comes home, which is harmless only if it comes
        // unchanged.
        boolean changes = changingCycles.contains(cycles.get(head));
        List<Read> moves =
                changes ? List.of() : choosers.stream().filter(returns.negate()).toList();
        Carriers.Cycle cycle = new Carriers.Cycle(
                true,
                added.isEmpty() ? Set.of() : onlyThrough(isInTarget, columns),
                splits ? onlyThrough(isInTarget, columns) : changesKeys ? onlyThrough(head::equals, columns) : Set.of(),
                columns.stream().filter(combined::contains).distinct().count() > 1,
                splits ? peers(ancestors(List.of(head), columns::contains)) : Set.of(),
                moves.isEmpty() ? Set.of() : tablesOnCycleOf(head));
        return new Carriers(changes ? join(onCycle, added, Role.ADDED) : join(onCycle, moves, Role.CHOOSER), cycle);
    }

    private void add(
            Inputs inputs,
            Head head,
            List<Map.Entry<Column, List<Column>>> combinations,
            SetMultimap<Column, Column> changes) {
        head.terms().forEach((position, term) -> {
            if (head.relation().keyPosition(position) < 0 && !head.isStopgap(position)) {
                Column column = new Column(head.relation(), position);
                List<Read> operands = inputs.operands(term);
                Stream.of(operands, inputs.choosers(operands), correctableAnswers(inputs, term))
                        .flatMap(List::stream)
                        .forEach(read -> {
                            inputsOf.put(column, inputs.columnOf(read));
                            if (Subject.copiedBy(inputs.body, term) != read.slot()) {
                                changes.put(column, inputs.columnOf(read));
                            }
                        });
                if (operands.size() > 1 && term instanceof Term.Computed) {
                    combinations.add(Map.entry(
                            column,
                            operands.stream().map(inputs::columnOf).distinct().toList()));
                }
            }
        });
    }

    /**
     * Whether it has no part in the rest of the cycle. The maximum that turns points into a percentage has: it also turns them
     * back, and if it carried either, the rounded points would replace those that were entered.
     */
    private boolean isIndependent(Column input, List<Column> onCycle, Column head) {
        return Collections.disjoint(ancestors(List.of(input), head::equals), ancestors(onCycle, head::equals));
    }

    /** The origins whose values can reach the inputs only through certain columns. */
    private Set<Integer> onlyThrough(Predicate<Column> isPassed, List<Column> inputs) {
        return ImmutableSortedSet.copyOf(
                Sets.difference(peers(ancestors(inputs, _ -> false)), peers(ancestors(inputs, isPassed))));
    }

    private Set<Column> ancestors(List<Column> columns, Predicate<Column> isAvoided) {
        return Sets.newHashSet(
                Traverser.<Column>forGraph(column -> Sets.filter(inputsOf.get(column), isAvoided.negate()::test))
                        .breadthFirst(columns));
    }

    boolean isOnCycle(Column column) {
        return inputsOf.get(column).stream().anyMatch(input -> shareCycle(input, column));
    }

    private Set<Integer> tablesOnCycleOf(Column head) {
        return ImmutableSortedSet.copyOf(ancestors(List.of(head), column -> !shareCycle(column, head)).stream()
                .map(column -> column.relation().id())
                .toList());
    }

    private boolean shareCycle(Column input, Column head) {
        return cycles.getOrDefault(input, -1).equals(cycles.getOrDefault(head, -2));
    }

    private static Set<Integer> peers(Set<Column> columns) {
        return ImmutableSortedSet.copyOf(
                columns.stream().map(column -> Ids.of(column.relation().peer())).toList());
    }

    private static List<Input> join(List<Read> always, List<Read> others, Role role) {
        return Stream.concat(
                        always.stream().map(read -> new Input(read, Role.ALWAYS)),
                        others.stream().map(read -> new Input(read, role)))
                .toList();
    }
}
