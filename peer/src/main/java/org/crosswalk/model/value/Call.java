package org.crosswalk.model.value;

import java.util.List;

/** An operator or a function, applied to its operands. */
public record Call(Operator operator, List<Expression> operands) implements Expression {
    public Call(Operator operator, Expression... operands) {
        this(operator, List.of(operands));
    }

    @Override
    public Value evaluate(Value[] slots) {
        if (operator == Operator.COALESCE) {
            return firstNotNull(slots);
        }
        Value[] arguments = new Value[operands.size()];
        boolean anyNull = false;
        for (int i = 0; i < arguments.length; i++) {
            arguments[i] = operands.get(i).evaluate(slots);
            if (arguments[i] instanceof Value.Placeholder) {
                return arguments[i];
            }
            anyNull |= arguments[i] instanceof Value.Null;
        }
        if (operator == Operator.IS_NULL) {
            return new Value.Bool(anyNull);
        }
        return anyNull ? Value.NULL : operator.apply(arguments);
    }

    private Value firstNotNull(Value[] slots) {
        for (Expression operand : operands) {
            Value value = operand.evaluate(slots);
            if (!(value instanceof Value.Null)) {
                return value;
            }
        }
        return Value.NULL;
    }
}
