package org.crosswalk.plan;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.network.Mapping;

/** Tells a mapping that invents a parent for each of its rows, as a course for an exam, from one that gives the row itself an id. */
public final class InventedParents {
    private InventedParents() {}

    /** Whether a head row refers to another by an invented id, and has something in its own key that the other does not state. */
    public static boolean areIn(Mapping mapping) {
        Set<Integer> given = mapping.body().stream()
                .flatMap(atom -> slots(atom.terms().stream()).stream())
                .collect(Collectors.toSet());
        return mapping.head().stream()
                .anyMatch(parent -> mapping.head().stream().anyMatch(child -> isParent(parent, child, given)));
    }

    private static boolean isParent(Mapping.Atom parent, Mapping.Atom child, Set<Integer> given) {
        List<Integer> stated = slots(parent.terms().stream());
        List<Integer> referred = slots(child.terms().stream());
        return key(parent).stream().anyMatch(slot -> !given.contains(slot) && referred.contains(slot))
                && key(child).stream().anyMatch(slot -> given.contains(slot) && !stated.contains(slot));
    }

    private static List<Integer> key(Mapping.Atom atom) {
        return slots(atom.terms().stream().filter(term -> atom.table().key().contains(term.column())));
    }

    private static List<Integer> slots(Stream<Mapping.Term> terms) {
        return terms.flatMap(term -> term.value().slots().stream()).toList();
    }
}
