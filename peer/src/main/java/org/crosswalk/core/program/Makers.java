package org.crosswalk.core.program;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.network.Mapping.Term;
import org.crosswalk.model.value.Expression.Variable;

/** Joint acyclicity (Krötzsch and Rudolph, 2011): which invented or computed values can lead to more of their own kind. */
final class Makers {
    private static final int MARKS = 8_000;

    /** A variable of a rule, with the columns in which the body and the head have it. */
    private record Flow(List<Integer> from, List<Integer> to) {}

    /** An invented variable or a computed term, with the columns that it is put in. */
    private record Maker(int table, boolean isUnnamed, List<Integer> columns, List<Flow> inputs) {}

    private final List<Maker> makers = new ArrayList<>();
    private final Map<List<Integer>, Integer> byVariable = new HashMap<>();
    /** By place. Columns go by these numbers here, so that their sets are small. */
    private final Map<Integer, Integer> columns = new HashMap<>();

    private final List<List<Flow>> flowsFrom = new ArrayList<>();
    private final BitSet keyColumns = new BitSet();
    /** By the columns that a value is put in. */
    private final Map<List<Integer>, BitSet> spreads = new HashMap<>();

    private final Interner<BitSet> shared = Interners.newStrongInterner();
    /** For each maker that can make a value from one of its own, the first maker on that cycle. */
    private final Map<Integer, Integer> endless = new HashMap<>();

    Makers(List<Rule> cyclic) {
        cyclic.forEach(this::add);
        findEndless();
    }

    private int column(int table, int position) {
        return columns.computeIfAbsent(Places.of(table, position), _ -> {
            flowsFrom.add(new ArrayList<>());
            return flowsFrom.size() - 1;
        });
    }

    private void add(Rule rule) {
        List<Flow> flows = rule.mapping.variables().stream()
                .map(_ -> new Flow(new ArrayList<>(), new ArrayList<>()))
                .toList();
        rule.atoms()
                .forEach(atom -> rule.body.get(atom).terms().forEach(term -> {
                    if (term.value() instanceof Variable(int slot)) {
                        flows.get(slot).from.add(column(rule.tables[atom], term.column()));
                        flowsFrom.get(column(rule.tables[atom], term.column())).add(flows.get(slot));
                    }
                }));
        for (Target target : rule.targets) {
            target.atom.table().key().forEach(column -> keyColumns.set(column(target.table, column)));
            for (Term term : target.atom.terms()) {
                int column = column(target.table, term.column());
                if (!(term.value() instanceof Variable(int slot))) {
                    makers.add(new Maker(
                            target.table,
                            false,
                            List.of(column),
                            pick(flows, term.value().slots())));
                    continue;
                }
                flows.get(slot).to.add(column);
                if (!rule.bound.contains(slot)
                        && byVariable.putIfAbsent(List.of(rule.number, slot), makers.size()) == null) {
                    makers.add(new Maker(
                            target.table,
                            rule.naming(slot).isEmpty(),
                            flows.get(slot).to,
                            pick(flows, rule.ground(Set.of(slot)))));
                }
            }
        }
    }

    private static List<Flow> pick(List<Flow> flows, Collection<Integer> slots) {
        return slots.stream().map(flows::get).toList();
    }

    private BitSet spread(int maker) {
        return spreads.computeIfAbsent(makers.get(maker).columns, first -> shared.intern(spread(first)));
    }

    /** The columns that a value can come to from these. It passes a join only if it can be on all sides. */
    private BitSet spread(List<Integer> first) {
        BitSet reached = new BitSet();
        for (List<Integer> open = new ArrayList<>(first); !open.isEmpty(); ) {
            int column = open.removeLast();
            if (!reached.get(column)) {
                reached.set(column);
                for (Flow flow : flowsFrom.get(column)) {
                    if (hasAll(reached, flow.from)) {
                        open.addAll(flow.to);
                    }
                }
            }
        }
        return reached;
    }

    private static boolean hasAll(BitSet reached, List<Integer> some) {
        for (int i = 0; i < some.size(); i++) {
            if (!reached.get(some.get(i))) {
                return false;
            }
        }
        return true;
    }

    /** A maker leads to its spread, which many share, and that to the makers whose inputs it fills. */
    private void findEndless() {
        List<BitSet> distinct = IntStream.range(0, makers.size())
                .mapToObj(this::spread)
                .distinct()
                .toList();
        Map<BitSet, Integer> nodes = new HashMap<>();
        distinct.forEach(spread -> nodes.put(spread, makers.size() + nodes.size()));
        ListMultimap<Integer, Integer> readers = ArrayListMultimap.create();
        IntStream.range(0, makers.size())
                .forEach(maker -> makers.get(maker).inputs.forEach(input -> readers.put(input.from.getFirst(), maker)));
        Components cycles = new Components(
                makers.size() + distinct.size(),
                node -> node < makers.size()
                        ? new int[] {requireNonNull(nodes.get(spread(node)))}
                        : fedBy(distinct.get(node - makers.size()), readers),
                cycle -> {
                    int first = Collections.min(cycle);
                    cycle.stream()
                            .filter(node -> cycle.size() > 1 && node < makers.size())
                            .forEach(maker -> endless.put(maker, first));
                });
        IntStream.range(0, makers.size()).forEach(cycles::findFrom);
    }

    private int[] fedBy(BitSet spread, ListMultimap<Integer, Integer> readers) {
        return spread.stream()
                .flatMap(column -> readers.get(column).stream().mapToInt(maker -> maker))
                .filter(maker -> makers.get(maker).inputs.stream().anyMatch(input -> hasAll(spread, input.from)))
                .toArray();
    }

    Inventions inventions(int mappings) {
        List<Map<Integer, Integer>> marks = Stream.<Map<Integer, Integer>>generate(HashMap::new)
                .limit(mappings)
                .toList();
        byVariable.forEach((variable, maker) -> {
            if (endless.get(maker) instanceof Integer first) {
                marks.get(variable.getFirst()).put(variable.getLast(), Inventions.FINITE + 1 + first % MARKS);
            }
        });
        return new Inventions(marks);
    }

    /** Whether what it invents can come to a table that it reads, and whose rows are all key. */
    boolean comeBackAsFacts(Rule rule) {
        return rule.atoms()
                .filter(atom -> rule.body.get(atom).table().key().size()
                        == rule.body.get(atom).table().columns().size())
                .flatMap(atom -> rule.body.get(atom).table().key().stream().map(key -> column(rule.tables[atom], key)))
                .anyMatch(column -> IntStream.range(0, rule.mapping.variables().size())
                        .anyMatch(slot -> byVariable.get(List.of(rule.number, slot)) instanceof Integer maker
                                && spread(maker).get(column)));
    }

    /** The tables with such a maker. Computed values and named ids bear no mark. Only routes can stop a cycle that makes keys from those. */
    BitSet computingKeysWithoutEnd() {
        return endless.keySet().stream()
                .filter(maker -> !makers.get(maker).isUnnamed && spread(maker).intersects(keyColumns))
                .mapToInt(maker -> makers.get(maker).table)
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }
}
