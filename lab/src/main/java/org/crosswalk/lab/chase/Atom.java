package org.crosswalk.lab.chase;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A fact, or a part of a rule. */
record Atom(Relation relation, List<Long> terms) {
    /** Of a relation that is all key. */
    static Atom of(String peer, String table, long... terms) {
        return new Atom(
                new Relation(peer, table, terms.length, terms.length, false),
                Arrays.stream(terms).boxed().toList());
    }

    static Set<Long> variables(List<Atom> atoms) {
        return atoms.stream()
                .flatMap(atom -> atom.terms.stream())
                .filter(term -> term < 0)
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    Atom under(Map<Long, Long> values) {
        return new Atom(
                relation,
                terms.stream().map(term -> values.getOrDefault(term, term)).toList());
    }

    /** As a mapping has it. */
    String inRule() {
        return IntStream.range(0, terms.size())
                .mapToObj(c -> "c" + c + ": " + terms.get(c).toString().replace('-', 'x'))
                .collect(Collectors.joining(", ", relation.peer() + "." + relation.name() + "(", ")"));
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Atom atom && terms.equals(atom.terms) && relation.equals(atom.relation);
    }

    /** A list's own hash is the same for too many pairs of small numbers. */
    @Override
    public int hashCode() {
        return Long.hashCode(terms.stream()
                .reduce((long) relation.name().hashCode(), (hash, term) -> (hash + term) * 0x9E3779B97F4A7C15L));
    }

    @Override
    public String toString() {
        return terms.stream()
                .map(term -> term.toString().replace('-', '?'))
                .collect(Collectors.joining(", ", relation.name() + " (", ")"));
    }
}
