package org.crosswalk.core.program;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Mapping.Atom;
import org.crosswalk.model.network.Mapping.Term;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Expression.Literal;
import org.crosswalk.model.value.Expression.Variable;

/** Tells from their texts whether two mappings give one row for one row of their source, as those of an exam and of its optional examiner do. */
public final class SameRow {
    private final Mapping one;
    private final Mapping other;
    /** Pairs of a variable of the one and a variable of the other that have the same value. */
    private final Set<List<Expression>> equal = new HashSet<>();

    private SameRow(Mapping one, Mapping other) {
        this.one = one;
        this.other = other;
    }

    public static boolean isGivenBy(Mapping one, Atom head, Mapping other, Atom otherHead) {
        return one.body().stream()
                .anyMatch(read -> other.body().stream()
                        .filter(otherRead -> isOfOneTable(read, otherRead)
                                && Target.identifyingConstants(read).equals(Target.identifyingConstants(otherRead)))
                        .anyMatch(otherRead ->
                                new SameRow(one, other).from(read, otherRead).areOneRow(head, otherHead)));
    }

    /** With all that follows by keys if two atoms read one row. */
    private SameRow from(Atom read, Atom otherRead) {
        equate(read, otherRead);
        for (int known = -1; known < equal.size(); ) {
            known = equal.size();
            followKeys(one.body(), other.body());
            followKeys(one.head(), other.head());
        }
        return this;
    }

    private void followKeys(List<Atom> some, List<Atom> others) {
        some.forEach(
                atom -> others.stream().filter(same -> areOneRow(atom, same)).forEach(same -> equate(atom, same)));
    }

    private void equate(Atom atom, Atom same) {
        for (Term term : atom.terms()) {
            if (term.value() instanceof Variable mine && Atoms.term(same, term.column()) instanceof Variable theirs) {
                equal.add(List.of(mine, theirs));
            }
        }
    }

    private boolean areOneRow(Atom atom, Atom same) {
        return isOfOneTable(atom, same)
                && Stream.concat(Stream.of(atom.table().key()), atom.table().uniques().stream())
                        .anyMatch(name -> name.stream()
                                .allMatch(column -> Atoms.term(atom, column) instanceof Expression mine
                                        && Atoms.term(same, column) instanceof Expression theirs
                                        && (mine instanceof Literal
                                                ? mine.equals(theirs)
                                                : equal.contains(List.of(mine, theirs)))));
    }

    private static boolean isOfOneTable(Atom atom, Atom other) {
        return atom.table().name().equals(other.table().name());
    }
}
