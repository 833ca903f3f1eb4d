package org.crosswalk.model.value;

import java.util.List;

/**
 * AND or OR in three-valued logic. IN and BETWEEN are written with it too.
 *
 * @param decisive the truth value of one operand that settles the whole: false for AND, true for OR
 */
public record Junction(boolean decisive, List<Expression> operands) implements Expression {
    public static Junction and(List<Expression> operands) {
        return new Junction(false, operands);
    }

    public static Junction or(List<Expression> operands) {
        return new Junction(true, operands);
    }

    @Override
    public Value evaluate(Value[] slots) {
        Value result = new Value.Bool(!decisive);
        for (Expression operand : operands) {
            Value value = operand.evaluate(slots);
            if (value.isReal()) {
                if (Operator.truth(value) == decisive) {
                    return value;
                }
            } else if (!(result instanceof Value.Placeholder)) {
                result = value;
            }
        }
        return result;
    }
}
