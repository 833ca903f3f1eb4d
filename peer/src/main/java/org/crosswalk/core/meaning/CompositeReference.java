package org.crosswalk.core.meaning;

import java.util.Arrays;
import java.util.List;
import org.crosswalk.core.program.Rule;
import org.crosswalk.core.program.Spot;
import org.crosswalk.core.program.Target;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Expression.Variable;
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
        List<Spot> parts = parts(target, formula);
        for (Spot link :
                parts.size() < 2 ? List.<Spot>of() : wayTo(target, operand).reversed()) {
            Stamps parent = parentIn(derivation, link);
            for (Spot part : parts) {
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

    private static List<Spot> parts(Target target, Target.Formula formula) {
        for (Table.ForeignKey key : target.atom.table().foreignKeys()) {
            if (key.columns().size() > 1 && key.columns().contains(formula.column())) {
                List<Target.Formula> columns = Arrays.stream(target.formulas)
                        .filter(other -> other != null
                                && key.columns().contains(other.column())
                                && other.term() instanceof Variable)
                        .toList();
                return columns.size() < key.columns().size()
                        ? List.of()
                        : columns.stream()
                                .flatMap(other -> other.operands().stream())
                                .toList();
            }
        }
        return formula.operands().size() > 1
                        && target.rule.isInvented(formula.term())
                        && Rule.isReference(target.atom.table(), formula.column())
                ? formula.operands()
                : List.of();
    }

    private static List<Spot> wayTo(Target target, Spot operand) {
        return State.plus(target.choosers.get(operand.atom()), operand);
    }

    private static Stamps parentIn(Derivation derivation, Spot spot) {
        return derivation.read(spot).getFirst().parent();
    }
}
