package org.crosswalk.lab.chase;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A rule: wherever its body holds, its head does, for some values of the variables that only the head has. */
record Tgd(List<Atom> body, List<Atom> head) {
    private record Column(Relation relation, int position) {}

    /** The last atom is the head. */
    static Tgd of(Atom... atoms) {
        return new Tgd(List.of(atoms).subList(0, atoms.length - 1), List.of(atoms[atoms.length - 1]));
    }

    /** Whether no column's rank grows without end. */
    static boolean isWeaklyAcyclic(List<Tgd> tgds) {
        Map<Column, Integer> ranks = new HashMap<>();
        for (Map<Column, Integer> before = null; !ranks.equals(before); ) {
            before = Map.copyOf(ranks);
            tgds.forEach(tgd -> tgd.raise(ranks));
            if (ranks.values().stream().anyMatch(rank -> rank > ranks.size())) {
                return false;
            }
        }
        return true;
    }

    /** A copied value keeps its rank, and an invented one is above all that the head copies. */
    private void raise(Map<Column, Integer> ranks) {
        Set<Long> invented = Sets.difference(Atom.variables(head), Atom.variables(body));
        for (long copied : Sets.intersection(Atom.variables(head), Atom.variables(body))) {
            int rank = columns(body, copied)
                    .mapToInt(column -> ranks.getOrDefault(column, 0))
                    .max()
                    .orElseThrow();
            columns(head, copied).forEach(column -> ranks.merge(column, rank, Math::max));
            invented.forEach(fresh -> columns(head, fresh).forEach(column -> ranks.merge(column, rank + 1, Math::max)));
        }
    }

    private static Stream<Column> columns(List<Atom> atoms, long variable) {
        return atoms.stream()
                .flatMap(atom -> IntStream.range(0, atom.terms().size())
                        .filter(c -> atom.terms().get(c) == variable)
                        .mapToObj(c -> new Column(atom.relation(), c)));
    }

    @Override
    public String toString() {
        return text(body) + " -> " + text(head);
    }

    private static String text(List<Atom> atoms) {
        return atoms.stream().map(Atom::inRule).collect(Collectors.joining(", "));
    }
}
