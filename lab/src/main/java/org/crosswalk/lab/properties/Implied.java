package org.crosswalk.lab.properties;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Value;

/** What the mappings give when each is run once, as a plain query, on the tables that its source shows. */
final class Implied {
    /** The rows that one mapping has joined. */
    record Match(String mapping, List<RowName> rows) {}

    /** A real value that a match gives to a cell. It is a new offer if one of its operands changes, whatever the result. */
    record Offer(Match match, List<Value> operands, Value value) {}

    private final Map<RowName, Set<Match>> matches = new LinkedHashMap<>();
    private final Map<RowName.Cell, Set<Offer>> offers = new HashMap<>();
    private final Reading reading;

    Implied(Network network, Reading reading) {
        this.reading = reading;
        for (Mapping mapping : network.mappings()) {
            join(mapping, List.of(), new Value[mapping.variables().size()]);
        }
    }

    Set<RowName> rows() {
        return matches.keySet();
    }

    Set<Match> matches(RowName row) {
        return matches.getOrDefault(row, Set.of());
    }

    Set<Offer> offers(RowName.Cell cell) {
        return offers.getOrDefault(cell, Set.of());
    }

    Set<Value> values(RowName.Cell cell) {
        return offers(cell).stream().map(Offer::value).collect(toSet());
    }

    /** The rows that follow from these by any number of mappings. */
    Set<RowName> reachedFrom(Set<RowName> entered) {
        Set<RowName> reached = new HashSet<>(entered);
        for (int known = -1; known < reached.size(); ) {
            known = reached.size();
            matches.forEach((row, ways) -> {
                if (ways.stream().anyMatch(match -> reached.containsAll(match.rows()))) {
                    reached.add(row);
                }
            });
        }
        return reached;
    }

    private void join(Mapping mapping, List<RowName> joined, Value[] slots) {
        if (joined.size() == mapping.body().size()) {
            if (mapping.conditions().stream()
                    .allMatch(condition -> condition.evaluate(slots).equals(new Value.Bool(true)))) {
                give(mapping, new Match(mapping.name(), joined), slots.clone());
            }
            return;
        }
        Mapping.Atom atom = mapping.body().get(joined.size());
        for (RowName row : reading.in(mapping.source(), atom.table().name())) {
            Value[] bound = slots.clone();
            if (atom.terms().stream()
                    .allMatch(term -> bind(term.value(), reading.value(row.cell(term.column())), bound))) {
                join(mapping, Stream.concat(joined.stream(), Stream.of(row)).toList(), bound);
            }
        }
    }

    private static boolean bind(Expression term, Value value, Value[] slots) {
        if (term instanceof Expression.Variable(int slot) && slots[slot] == null) {
            slots[slot] = value;
            return true;
        }
        return value.isReal() && value.equals(term.evaluate(slots));
    }

    private void give(Mapping mapping, Match match, Value[] slots) {
        for (Mapping.Atom atom : mapping.head()) {
            List<Value> row = new ArrayList<>();
            atom.table().columns().forEach(_ -> row.add(Value.NULL));
            if (RowName.hasSurrogate(atom.table())) {
                slots[term(atom, 0).slots().getFirst()] =
                        term(atom, RowName.codeColumn(atom.table())).evaluate(slots);
            }
            atom.terms().forEach(term -> row.set(term.column(), term.value().evaluate(slots)));
            RowName name = RowName.of(mapping.target(), atom.table(), row);
            matches.computeIfAbsent(name, _ -> new HashSet<>()).add(match);
            for (Mapping.Term term : atom.terms()) {
                if (row.get(term.column()).isReal()) {
                    List<Value> operands = term.value().slots().stream()
                            .map(slot -> slots[slot])
                            .toList();
                    offers.computeIfAbsent(name.cell(term.column()), _ -> new HashSet<>())
                            .add(new Offer(match, operands, row.get(term.column())));
                }
            }
        }
    }

    private static Expression term(Mapping.Atom atom, int column) {
        return atom.terms().stream()
                .filter(term -> term.column() == column)
                .findAny()
                .orElseThrow()
                .value();
    }
}
