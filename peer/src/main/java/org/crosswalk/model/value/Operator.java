package org.crosswalk.model.value;

import java.util.Locale;

/** The operators and functions that a {@link Call} applies. */
public enum Operator {
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    REMAINDER,
    ABS,
    ROUND,
    EQUAL,
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL,
    LIKE,
    NOT,
    IS_NULL,
    COALESCE,
    CONCAT,
    LOWER,
    UPPER,
    TRIM,
    SUBSTR,
    LENGTH;

    /** The result for arguments that are all real values. */
    Value apply(Value[] arguments) {
        Value first = arguments[0];
        return switch (this) {
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, REMAINDER -> NumberArithmetic.compute(this, first, arguments[1]);
            case ABS ->
                NumberArithmetic.decimal(first).signum() < 0
                        ? NumberArithmetic.compute(SUBTRACT, new Value.Int(0), first)
                        : first;
            case ROUND ->
                NumberArithmetic.round(first, arguments.length > 1 ? NumberArithmetic.integer(arguments[1]) : 0);
            case EQUAL -> new Value.Bool(order(arguments) == 0);
            case NOT_EQUAL -> new Value.Bool(order(arguments) != 0);
            case LESS -> new Value.Bool(order(arguments) < 0);
            case LESS_OR_EQUAL -> new Value.Bool(order(arguments) <= 0);
            case GREATER -> new Value.Bool(order(arguments) > 0);
            case GREATER_OR_EQUAL -> new Value.Bool(order(arguments) >= 0);
            case LIKE -> new Value.Bool(Like.PLAIN.matches(Texts.of(first), Texts.of(arguments[1])));
            case NOT -> new Value.Bool(!truth(first));
            case IS_NULL -> new Value.Bool(false);
            case COALESCE -> first;
            case CONCAT -> Texts.concat(Values.plain(first), Values.plain(arguments[1]));
            case LOWER -> new Value.Text(Texts.of(first).toLowerCase(Locale.ROOT));
            case UPPER -> new Value.Text(Texts.of(first).toUpperCase(Locale.ROOT));
            case TRIM -> new Value.Text(Texts.trim(Texts.of(first)));
            case SUBSTR ->
                new Value.Text(
                        arguments.length > 2
                                ? Texts.substring(
                                        Texts.of(first),
                                        NumberArithmetic.integer(arguments[1]),
                                        NumberArithmetic.integer(arguments[2]))
                                : Texts.substring(
                                        Texts.of(first),
                                        Math.max(1, NumberArithmetic.integer(arguments[1])),
                                        Long.MAX_VALUE));
            case LENGTH -> new Value.Int(Texts.length(Texts.of(first)));
        };
    }

    static boolean truth(Value value) {
        if (value instanceof Value.Bool(boolean truth)) {
            return truth;
        }
        throw new ValueException(Values.text(value) + " is neither TRUE nor FALSE");
    }

    private static int order(Value[] pair) {
        if (!Values.comparable(pair[0], pair[1])) {
            throw new ValueException(Values.text(pair[0]) + " cannot be compared with " + Values.text(pair[1]));
        }
        return Values.compare(pair[0], pair[1]);
    }
}
