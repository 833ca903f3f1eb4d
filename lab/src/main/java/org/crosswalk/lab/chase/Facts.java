package org.crosswalk.lab.chase;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A growing set of facts, and the homomorphisms into it. */
final class Facts {
    private record Cell(Relation relation, int position, long value) {}

    private final Set<Atom> all = new LinkedHashSet<>();
    private final ListMultimap<Relation, Atom> byRelation = ArrayListMultimap.create();
    private final ListMultimap<Cell, Atom> byCell = ArrayListMultimap.create();

    Facts(Collection<Atom> given) {
        given.forEach(this::add);
    }

    /** The values that make an atom this fact, with those that are known; or null. */
    static @Nullable Map<Long, Long> fit(Atom atom, Atom fact, Map<Long, Long> known) {
        Map<Long, Long> values = new HashMap<>(known);
        for (int c = 0; c < atom.terms().size(); c++) {
            long term = atom.terms().get(c);
            long value = fact.terms().get(c);
            if (value != (term >= 0 ? term : values.computeIfAbsent(term, _ -> value))) {
                return null;
            }
        }
        return values;
    }

    void add(Atom fact) {
        if (all.add(fact)) {
            byRelation.put(fact.relation(), fact);
            for (int c = 0; c < fact.terms().size(); c++) {
                byCell.put(new Cell(fact.relation(), c, fact.terms().get(c)), fact);
            }
        }
    }

    Set<Atom> all() {
        return Collections.unmodifiableSet(all);
    }

    /** In the order in which they were added. */
    List<Atom> of(Relation relation) {
        return byRelation.get(relation);
    }

    /** Offers the homomorphisms from these atoms, until one is taken. Returns whether one was. */
    boolean match(List<Atom> atoms, Map<Long, Long> known, Predicate<Map<Long, Long>> taker) {
        if (atoms.isEmpty()) {
            return taker.test(known);
        }
        List<Atom> rest = new ArrayList<>(atoms);
        Atom next = removeNarrowest(rest, known);
        for (Atom fact : candidates(next, known)) {
            if (fit(next, fact, known) instanceof Map<Long, Long> more && match(rest, more, taker)) {
                return true;
            }
        }
        return false;
    }

    /** Some of these other facts that nulls tie together, and that have no homomorphism into its own; or none. */
    List<Atom> lacks(Collection<Atom> others) {
        return parts(others, Map.of()).stream()
                .filter(part -> !maps(part, Map.of()))
                .findFirst()
                .orElse(List.of());
    }

    /** As {@link #match}, but parts that share no open null are solved apart. */
    private boolean maps(List<Atom> atoms, Map<Long, Long> known) {
        for (List<Atom> part : parts(atoms, known)) {
            Atom next = removeNarrowest(part, known);
            if (!match(List.of(next), known, more -> maps(part, more))) {
                return false;
            }
        }
        return true;
    }

    private static List<List<Atom>> parts(Collection<Atom> atoms, Map<Long, Long> known) {
        ListMultimap<Long, Atom> byNull = ArrayListMultimap.create();
        atoms.forEach(atom ->
                Sets.difference(Atom.variables(List.of(atom)), known.keySet()).forEach(open -> byNull.put(open, atom)));
        Set<Atom> seen = new HashSet<>();
        List<List<Atom>> parts = new ArrayList<>();
        for (Atom first : atoms) {
            if (seen.add(first)) {
                List<Atom> part = new ArrayList<>(List.of(first));
                for (int i = 0; i < part.size(); i++) {
                    for (long term : part.get(i).terms()) {
                        byNull.removeAll(term).stream().filter(seen::add).forEach(part::add);
                    }
                }
                parts.add(part);
            }
        }
        return parts;
    }

    private Atom removeNarrowest(List<Atom> atoms, Map<Long, Long> known) {
        Atom narrowest = Collections.min(
                atoms, Comparator.comparingInt(atom -> candidates(atom, known).size()));
        atoms.remove(narrowest);
        return narrowest;
    }

    private List<Atom> candidates(Atom atom, Map<Long, Long> known) {
        Atom filled = atom.under(known);
        List<Long> values = filled.terms();
        List<Integer> bound = IntStream.range(0, values.size())
                .filter(c -> atom.terms().get(c) >= 0
                        || known.containsKey(atom.terms().get(c)))
                .boxed()
                .toList();
        if (bound.size() == values.size()) {
            return all.contains(filled) ? List.of(filled) : List.of();
        }
        List<Atom> fewest = bound.stream()
                .map(c -> byCell.get(new Cell(atom.relation(), c, values.get(c))))
                .min(Comparator.comparingInt(List::size))
                .orElse(of(atom.relation()));
        return bound.size() < 2
                ? fewest
                : fewest.stream()
                        .filter(fact ->
                                bound.stream().allMatch(c -> fact.terms().get(c).equals(values.get(c))))
                        .toList();
    }
}
