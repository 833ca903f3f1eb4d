package org.crosswalk.model.value;

import java.util.List;
import java.util.stream.Stream;

/** {@code CASE WHEN ... THEN ... ELSE ... END}. Only the chosen result is computed. */
public record Case(List<Branch> branches, Expression otherwise) implements Expression {
    public record Branch(Expression condition, Expression result) {}

    @Override
    public Value evaluate(Value[] slots) {
        for (Branch branch : branches) {
            Value condition = branch.condition().evaluate(slots);
            if (condition instanceof Value.Placeholder) {
                // Going on to ELSE would turn a grade that is not known yet into a fail.
                return condition;
            }
            if (condition.isReal() && Operator.truth(condition)) {
                return branch.result().evaluate(slots);
            }
        }
        return otherwise.evaluate(slots);
    }

    @Override
    public List<Expression> operands() {
        return Stream.concat(
                        branches.stream().flatMap(branch -> Stream.of(branch.condition(), branch.result())),
                        Stream.of(otherwise))
                .toList();
    }
}
