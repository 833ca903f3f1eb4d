package org.crosswalk.host.definition;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Expression;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cycles that break weak acyclicity (Fagin, Kolaitis, Miller and Popa), with computed values counted like
 * invented ones. The graph has a node for each column, and an edge wherever a mapping lets a value flow.
 */
public final class Cycles {
    private static final class Column {
        final String name;
        final List<Flow> outgoing = new ArrayList<>();

        Column(String name) {
            this.name = name;
        }
    }

    /** {@code makes} is null if the value is only copied, and {@code named} is the column that its cycle names. */
    private record Flow(Column from, Column to, String mapping, Cycle.@Nullable Kind makes, String named) {}

    private final Map<String, Column> columns = new HashMap<>();

    private Cycles() {}

    /** The shortest such cycle through each mapping that makes a value, the riskiest first and each only once. */
    public static List<Cycle> of(Network network) {
        Cycles graph = new Cycles();
        List<List<Flow>> flows = network.mappings().stream().map(graph::add).toList();
        Comparator<Cycle> riskiest = Comparator.comparing(Cycle::kind)
                .thenComparingInt(cycle -> cycle.mappings().size());
        Set<Set<String>> named = new HashSet<>();
        return flows.stream()
                .flatMap(ofMapping -> cyclesThrough(ofMapping).stream().min(riskiest).stream())
                .sorted(riskiest)
                .filter(cycle -> named.add(Set.copyOf(cycle.mappings())))
                .toList();
    }

    private List<Flow> add(Mapping mapping) {
        Map<Integer, Set<Column>> sources = new HashMap<>();
        for (Mapping.Atom atom : mapping.body()) {
            for (Mapping.Term term : atom.terms()) {
                for (int slot : term.value().slots()) {
                    sources.computeIfAbsent(slot, _ -> new LinkedHashSet<>())
                            .add(column(mapping.source(), atom.table(), term));
                }
            }
        }
        List<Integer> carried = mapping.head().stream()
                .flatMap(atom -> atom.terms().stream())
                .flatMap(term -> term.value().slots().stream())
                .distinct()
                .toList();
        List<Flow> flows = new ArrayList<>();
        for (Mapping.Atom atom : mapping.head()) {
            for (Mapping.Term term : atom.terms()) {
                Column to = column(mapping.target(), atom.table(), term);
                Cycle.Kind makes = makes(atom.table(), term, sources.keySet());
                // An invented value stands for all that the head is told, so it depends on all of that.
                for (int slot :
                        makes == Cycle.Kind.INVENTS ? carried : term.value().slots()) {
                    sources.getOrDefault(slot, Set.of())
                            .forEach(from -> flows.add(new Flow(from, to, mapping.name(), makes, to.name)));
                }
            }
        }
        flows.forEach(flow -> flow.from().outgoing.add(flow));
        return flows;
    }

    private static Cycle.@Nullable Kind makes(Table table, Mapping.Term term, Set<Integer> bound) {
        if (term.value() instanceof Expression.Variable(int slot)) {
            return bound.contains(slot) ? null : Cycle.Kind.INVENTS;
        }
        return table.key().contains(term.column()) ? Cycle.Kind.COMPUTES_KEY : Cycle.Kind.COMPUTES_VALUE;
    }

    private Column column(String peer, Table table, Mapping.Term term) {
        return column(peer + "." + table.name() + "."
                + table.columns().get(term.column()).name());
    }

    private Column column(String name) {
        return columns.computeIfAbsent(name, Column::new);
    }

    private static List<Cycle> cyclesThrough(List<Flow> flows) {
        List<Cycle> cycles = new ArrayList<>();
        Map<Column, Map<Column, Flow>> searches = new HashMap<>();
        for (Flow flow : flows) {
            if (flow.makes() == null) {
                continue;
            }
            Map<Column, Flow> arrivals = searches.computeIfAbsent(flow.to(), Cycles::reachedFrom);
            List<String> backwards = new ArrayList<>();
            Column at = flow.from();
            for (Flow step = arrivals.get(at); step != null; step = arrivals.get(at)) {
                backwards.add(step.mapping());
                at = step.from();
            }
            if (at.equals(flow.to())) {
                backwards.add(flow.mapping());
                cycles.add(new Cycle(flow.makes(), flow.named(), List.copyOf(backwards.reversed())));
            }
        }
        return cycles;
    }

    /** For each other column that the start reaches, the last step of a shortest way there. */
    private static Map<Column, Flow> reachedFrom(Column start) {
        Map<Column, Flow> arrivals = new HashMap<>();
        Queue<Column> frontier = new ArrayDeque<>(List.of(start));
        while (!frontier.isEmpty()) {
            for (Flow flow : frontier.remove().outgoing) {
                if (!flow.to().equals(start) && arrivals.putIfAbsent(flow.to(), flow) == null) {
                    frontier.add(flow.to());
                }
            }
        }
        return arrivals;
    }
}
