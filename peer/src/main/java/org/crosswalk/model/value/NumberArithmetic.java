package org.crosswalk.model.value;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** Arithmetic over integers, decimals and reals. A result has the later of its operands' kinds, in that order. */
final class NumberArithmetic {
    private NumberArithmetic() {}

    /** A real counts as the shortest decimal that names it, so that the real 0.1 equals the literal 0.1. */
    static BigDecimal decimal(Value value) {
        return switch (value) {
            case Value.Int(long number) -> BigDecimal.valueOf(number);
            case Value.Real(double number) -> BigDecimal.valueOf(number);
            case Value.Decimal(BigDecimal number) -> bounded(number);
            default -> throw new ValueException(Values.text(value) + " is not a number");
        };
    }

    static long integer(Value value) {
        if (value instanceof Value.Int(long number)) {
            return number;
        }
        try {
            return decimal(value).longValueExact();
        } catch (ArithmeticException e) {
            throw new ValueException(Values.text(value) + " is not a whole number of at most 64 bits");
        }
    }

    static double approximate(Value value) {
        return value instanceof Value.Real(double number)
                ? number
                : decimal(value).doubleValue();
    }

    static Value real(double number) {
        if (!Double.isFinite(number)) {
            throw new ValueException("the number is too large for a REAL");
        }
        // Adding zero turns negative zero into zero.
        return new Value.Real(number + 0.0);
    }

    static Value.Decimal parse(String text) {
        // Parsing takes quadratic time, so the length is checked first.
        if (text.length() > 2 * Type.MAX_DIGITS + 2) {
            throw tooManyDigits();
        }
        try {
            return new Value.Decimal(bounded(new BigDecimal(text)));
        } catch (NumberFormatException e) {
            throw new ValueException(Values.text(new Value.Text(text)) + " is not a number");
        }
    }

    /** Halves go away from zero. The result has the kind of the value. */
    static Value round(Value value, long digits) {
        if (value instanceof Value.Int && digits >= 0) {
            return value;
        }
        BigDecimal rounded =
                decimal(value).setScale(Math.clamp(digits, -Type.MAX_DIGITS, Type.MAX_DIGITS), RoundingMode.HALF_UP);
        return switch (value) {
            case Value.Int _ -> new Value.Int(integer(new Value.Decimal(rounded)));
            case Value.Real _ -> real(rounded.doubleValue());
            default -> new Value.Decimal(rounded);
        };
    }

    static Value compute(Operator operator, Value left, Value right) {
        if ((operator == Operator.DIVIDE || operator == Operator.REMAINDER)
                && decimal(right).signum() == 0) {
            throw new ValueException("division of " + Values.text(left) + " by zero");
        }
        if (left instanceof Value.Int(long a) && right instanceof Value.Int(long b)) {
            return new Value.Int(integers(operator, a, b));
        }
        if (left instanceof Value.Real || right instanceof Value.Real) {
            return real(reals(operator, approximate(left), approximate(right)));
        }
        return new Value.Decimal(bounded(decimals(operator, decimal(left), decimal(right))));
    }

    private static long integers(Operator operator, long a, long b) {
        try {
            return switch (operator) {
                case ADD -> Math.addExact(a, b);
                case SUBTRACT -> Math.subtractExact(a, b);
                case MULTIPLY -> Math.multiplyExact(a, b);
                case DIVIDE -> Math.divideExact(a, b);
                default -> a % b;
            };
        } catch (ArithmeticException e) {
            throw new ValueException("the result computed from " + a + " and " + b + " is too large for an INTEGER");
        }
    }

    private static double reals(Operator operator, double a, double b) {
        return switch (operator) {
            case ADD -> a + b;
            case SUBTRACT -> a - b;
            case MULTIPLY -> a * b;
            case DIVIDE -> a / b;
            default -> a % b;
        };
    }

    private static BigDecimal decimals(Operator operator, BigDecimal a, BigDecimal b) {
        return switch (operator) {
            case ADD -> a.add(b);
            case SUBTRACT -> a.subtract(b);
            case MULTIPLY -> a.multiply(b);
            // Enough digits for every quotient that ends; one that does not end keeps at least 34.
            case DIVIDE -> a.divide(b, new MathContext(34 + a.precision() + 4 * b.precision(), RoundingMode.HALF_UP));
            default -> a.remainder(b);
        };
    }

    /** Keeps a short text such as 1e999999999 from costing minutes and gigabytes. */
    private static BigDecimal bounded(BigDecimal number) {
        if (number.scale() > Type.MAX_DIGITS || (long) number.precision() - number.scale() > Type.MAX_DIGITS) {
            throw tooManyDigits();
        }
        return number;
    }

    private static ValueException tooManyDigits() {
        return new ValueException("a number may have " + Type.MAX_DIGITS + " digits on each side of the point");
    }
}
