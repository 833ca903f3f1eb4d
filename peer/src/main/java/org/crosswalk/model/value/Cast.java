package org.crosswalk.model.value;

import java.util.List;
import java.util.Locale;

/** {@code CAST(operand AS type)}. Unlike {@link Type#fit}, it parses and prints, rounds to an integer and cuts text. */
public record Cast(Expression operand, Type type) implements Expression {
    @Override
    public Value evaluate(Value[] slots) {
        Value value = operand.evaluate(slots);
        return value.isReal() ? type.fit(convert(value)) : value;
    }

    @Override
    public List<Expression> operands() {
        return List.of(operand);
    }

    private Value convert(Value value) {
        return switch (type.kind()) {
            case INTEGER -> NumberArithmetic.round(number(value), 0);
            case REAL, DECIMAL -> number(value);
            case TEXT -> {
                String text = Values.plain(value);
                yield new Value.Text(type.size() == 0 ? text : Texts.substring(text, 1, type.size()));
            }
            case BOOLEAN -> bool(value);
            case DATE -> new Value.Date(Times.day(value));
            case TIMESTAMP -> new Value.Timestamp(Times.timestamp(value));
        };
    }

    private static Value number(Value value) {
        return switch (value) {
            case Value.Text(String text) -> NumberArithmetic.parse(text.strip());
            case Value.Bool(boolean truth) -> new Value.Int(truth ? 1 : 0);
            default -> value;
        };
    }

    private static Value bool(Value value) {
        return switch (value) {
            case Value.Int(long number) -> new Value.Bool(number != 0);
            case Value.Text(String text) ->
                switch (text.strip().toLowerCase(Locale.ROOT)) {
                    case "true", "t", "yes", "y", "1" -> new Value.Bool(true);
                    case "false", "f", "no", "n", "0" -> new Value.Bool(false);
                    default -> value;
                };
            default -> value;
        };
    }
}
