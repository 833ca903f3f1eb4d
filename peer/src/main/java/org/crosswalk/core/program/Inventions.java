package org.crosswalk.core.program;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.crosswalk.model.network.Mapping.Term;
import org.crosswalk.model.value.Expression.Variable;

/** Joint acyclicity (Krötzsch and Rudolph, 2011): which invented values can lead to more of their own kind. It is worked out on demand. */
public final class Inventions {
    /** The mark of a value that cannot. */
    public static final int FINITE = 1;

    private static final int MARKS = 8_000;

    /** A variable of a rule, with the columns in which the body and the head have it. */
    private record Flow(Set<Integer> from, Set<Integer> to) {}

    /** An invented variable or a computed term, with the columns that it is put in. */
    private record Maker(int table, boolean isUnnamed, Set<Integer> columns, List<Flow> inputs) {}

    private final List<Maker> makers = new ArrayList<>();
    private final Map<List<Integer>, Integer> byVariable = new HashMap<>();
    private final Map<Integer, List<Flow>> flowsFrom = new HashMap<>();
    private final Set<Integer> keyColumns = new HashSet<>();
    private final Map<Integer, Set<Integer>> spreads = new ConcurrentHashMap<>();
    private final Map<Integer, BitSet> nexts = new ConcurrentHashMap<>(), laters = new ConcurrentHashMap<>();
    private final Map<Integer, Integer> marks = new ConcurrentHashMap<>();

    Inventions(List<Rule> cyclic) {
        cyclic.forEach(this::add);
    }

    private void add(Rule rule) {
        List<Flow> flows = rule.mapping.variables().stream()
                .map(_ -> new Flow(new HashSet<>(), new HashSet<>()))
                .toList();
        rule.atoms()
                .forEach(atom -> rule.body.get(atom).terms().forEach(term -> {
                    if (term.value() instanceof Variable(int slot)) {
                        flows.get(slot).from.add(Places.of(rule.tables[atom], term.column()));
                        flowsFrom
                                .computeIfAbsent(Places.of(rule.tables[atom], term.column()), _ -> new ArrayList<>())
                                .add(flows.get(slot));
                    }
                }));
        for (Target target : rule.targets) {
            target.atom.table().key().forEach(column -> keyColumns.add(Places.of(target.table, column)));
            for (Term term : target.atom.terms()) {
                int column = Places.of(target.table, term.column());
                if (!(term.value() instanceof Variable(int slot))) {
                    makers.add(new Maker(
                            target.table,
                            false,
                            Set.of(column),
                            pick(flows, term.value().slots())));
                } else if (flows.get(slot).to.add(column)
                        && !rule.bound.contains(slot)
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

    /** The columns that its values can come to. One passes a join only if it can be on all sides. */
    private Set<Integer> spread(int maker) {
        return spreads.computeIfAbsent(maker, _ -> {
            Set<Integer> reached = new HashSet<>(makers.get(maker).columns);
            for (List<Integer> open = new ArrayList<>(reached); !open.isEmpty(); ) {
                for (Flow flow : flowsFrom.getOrDefault(open.removeLast(), List.of())) {
                    if (reached.containsAll(flow.from)) {
                        flow.to.stream().filter(reached::add).forEach(open::add);
                    }
                }
            }
            return reached;
        });
    }

    private BitSet next(int maker) {
        return nexts.computeIfAbsent(
                maker,
                _ -> IntStream.range(0, makers.size())
                        .filter(other -> makers.get(other).inputs.stream()
                                .anyMatch(input -> spread(maker).containsAll(input.from)))
                        .collect(BitSet::new, BitSet::set, BitSet::or));
    }

    /** The makers that can make a value from this one's, or from one that was made so. */
    private BitSet later(int maker) {
        return laters.computeIfAbsent(maker, _ -> {
            BitSet reached = (BitSet) next(maker).clone();
            for (int known = 0; known < reached.cardinality(); ) {
                known = reached.cardinality();
                for (int other = reached.nextSetBit(0); other >= 0; other = reached.nextSetBit(other + 1)) {
                    reached.or(next(other));
                }
            }
            return reached;
        });
    }

    /** What this variable's placeholders are marked with: {@link #FINITE}, or a number that all on one endless cycle share. */
    public int mark(Rule rule, int slot) {
        Integer maker = byVariable.get(List.of(rule.number, slot));
        return maker == null
                ? FINITE
                : marks.computeIfAbsent(
                        maker,
                        _ -> later(maker).stream()
                                .filter(other -> later(other).get(maker))
                                .map(first -> FINITE + 1 + first % MARKS)
                                .findFirst()
                                .orElse(FINITE));
    }

    public boolean mayNotEnd(Rule rule) {
        return IntStream.range(0, rule.mapping.variables().size()).anyMatch(slot -> mark(rule, slot) != FINITE);
    }

    /** Whether what it invents can come to a table that it reads, and whose rows are all key. */
    boolean comeBackAsFacts(Rule rule) {
        return rule.atoms()
                .filter(atom -> rule.body.get(atom).table().key().size()
                        == rule.body.get(atom).table().columns().size())
                .flatMap(atom ->
                        rule.body.get(atom).table().key().stream().map(column -> Places.of(rule.tables[atom], column)))
                .anyMatch(column -> IntStream.range(0, rule.mapping.variables().size())
                        .anyMatch(slot -> byVariable.get(List.of(rule.number, slot)) instanceof Integer maker
                                && spread(maker).contains(column)));
    }

    /** Computed values and named ids bear no mark. Only routes can stop a cycle that makes keys from those. */
    boolean computesKeysWithoutEnd(BitSet tables) {
        return IntStream.range(0, makers.size())
                .anyMatch(maker -> tables.get(makers.get(maker).table)
                        && !makers.get(maker).isUnnamed
                        && spread(maker).stream().anyMatch(keyColumns::contains)
                        && later(maker).get(maker));
    }
}
