package org.crosswalk.core.program;

import java.util.HashSet;
import java.util.Set;
import org.crosswalk.model.network.Mapping.Atom;
import org.crosswalk.model.network.Mapping.Term;
import org.crosswalk.model.value.Expression;
import org.jspecify.annotations.Nullable;

/** Reads the terms of a mapping's atoms. */
public final class Atoms {
    private Atoms() {}

    /** Null for a column that the atom leaves out. */
    public static @Nullable Expression term(Atom atom, int column) {
        for (int i = 0, count = atom.terms().size(); i < count; i++) {
            Term term = atom.terms().get(i);
            if (term.column() == column) {
                return term.value();
            }
        }
        return null;
    }

    /** The variables in its terms, in a set that the caller may change. */
    public static Set<Integer> slots(Atom atom) {
        Set<Integer> slots = new HashSet<>();
        atom.terms().forEach(term -> slots.addAll(term.value().slots()));
        return slots;
    }
}
