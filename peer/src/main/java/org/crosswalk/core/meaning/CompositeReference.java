package org.crosswalk.core.meaning;

import java.util.List;
import org.crosswalk.core.program.Spot;
import org.crosswalk.core.program.Target;
import org.jspecify.annotations.Nullable;

/**
 * A reference in a head that is made from several cells: an id with a name of several parts, or one column of a composite key. It is for the parent that
 * all of those cells name, or have been reached through.
 *
 * @param link the last cell on the way to the column's own operand that names this parent
 */
record CompositeReference(Spot link, Stamps parent) {
    /** Null if the column is no such reference, or its cells have no parent in common. */
    static @Nullable CompositeReference of(Derivation derivation, Target.Formula formula, Spot operand) {
        Target target = derivation.target();
        List<Spot> parts = formula.parts();
        for (Spot link :
                parts.size() < 2 ? List.<Spot>of() : wayTo(target, operand).reversed()) {
            Stamps parent = parentIn(derivation, link);
            for (Spot part : parent.size() == 0 ? List.<Spot>of() : parts) {
                parent = parent.only(birth -> wayTo(target, part).stream()
                        .anyMatch(spot -> parentIn(derivation, spot).has(birth)));
            }
            if (parent.size() > 0) {
                return new CompositeReference(link, parent);
            }
        }
        return null;
    }

    /** The cells that have chosen the parent. One further on is a part of its name, and a new value there only renames it. */
    List<Spot> choosers(Target target, Spot operand) {
        List<Spot> all = target.choosers.get(operand.atom());
        return link.equals(operand)
                ? all
                : State.minus(all, spot -> target.choosers.get(spot.atom()).contains(link));
    }

    private static List<Spot> wayTo(Target target, Spot operand) {
        return State.plus(target.choosers.get(operand.atom()), operand);
    }

    private static Stamps parentIn(Derivation derivation, Spot spot) {
        return derivation.read(spot).getFirst().parent();
    }
}
