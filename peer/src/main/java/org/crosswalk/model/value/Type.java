package org.crosswalk.model.value;

import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * A column's type.
 *
 * @param size the most digits of a decimal or characters of a text; 0 for no limit
 * @param scale the digits of a decimal after the point; a decimal without a size keeps all but its trailing zeros
 */
public record Type(Kind kind, int size, int scale) {
    /** The most digits that any number has on each side of the point. */
    public static final int MAX_DIGITS = 1000;

    public enum Kind {
        INTEGER,
        REAL,
        DECIMAL,
        TEXT,
        BOOLEAN,
        DATE,
        TIMESTAMP;

        public boolean isNumeric() {
            return this == INTEGER || this == REAL || this == DECIMAL;
        }
    }

    /** The type of this kind that has no limit of its own. */
    public static Type of(Kind kind) {
        return new Type(kind, 0, 0);
    }

    /**
     * The value as a column of this type stores it. NULL and placeholders stay as they are. Any number fits a numeric
     * type that can keep its digits before the point; only DECIMAL and REAL round what comes after it. An ISO 8601 text
     * fits a DATE or a TIMESTAMP.
     *
     * @throws ValueException if it does not fit
     */
    public Value fit(Value value) {
        if (!value.isReal()) {
            return value;
        }
        return switch (kind) {
            case INTEGER -> value instanceof Value.Int ? value : new Value.Int(NumberArithmetic.integer(value));
            case REAL -> NumberArithmetic.real(NumberArithmetic.approximate(value));
            case DECIMAL -> fitDecimal(value);
            case TEXT -> fitText(value);
            case BOOLEAN -> new Value.Bool(Operator.truth(value));
            case DATE -> new Value.Date(Times.date(value));
            case TIMESTAMP -> new Value.Timestamp(Times.timestamp(value));
        };
    }

    /** As {@link #fit}, but a value that does not fit is returned as it is. */
    public Value fitOrKeep(Value value) {
        try {
            return fit(value);
        } catch (ValueException e) {
            return value;
        }
    }

    /** Whether all values of the other fit this type unchanged. Any DECIMAL or REAL counts as wider than INTEGER, and holds what it cannot fit. */
    public boolean isAtLeast(Type other) {
        if (kind != other.kind) {
            return other.kind == Kind.INTEGER && kind.isNumeric();
        }
        return size == 0 || (other.size > 0 && scale >= other.scale && size - scale >= other.size - other.scale);
    }

    /** Whether a value that fits both is stored alike in them. */
    public boolean storesLike(Type other) {
        return kind == other.kind
                && (kind != Kind.DECIMAL || (scale == other.scale && (size == 0) == (other.size == 0)));
    }

    private Value fitDecimal(Value value) {
        BigDecimal number = NumberArithmetic.decimal(value);
        if (size == 0) {
            BigDecimal shortest = number.stripTrailingZeros();
            return new Value.Decimal(shortest.scale() < 0 ? shortest.setScale(0) : shortest);
        }
        BigDecimal rounded = number.setScale(scale, RoundingMode.HALF_UP);
        if (rounded.precision() > size) {
            throw new ValueException(Values.text(value) + " is too large for " + this);
        }
        return new Value.Decimal(rounded);
    }

    private Value fitText(Value value) {
        String text = Texts.of(value);
        if (size > 0 && text.length() > size && Texts.length(text) > size) {
            throw new ValueException(
                    Values.text(value) + " has " + Texts.length(text) + " characters, too many for " + this);
        }
        if (!Texts.isWellFormed(text)) {
            throw new ValueException("the text is not valid Unicode: it has half a surrogate pair");
        }
        return value;
    }

    /** The reverse of {@link #toString}. */
    public static Type parse(String text) {
        String[] parts = text.replace("VARCHAR", "TEXT").replace(")", "").split("[(,]", -1);
        return new Type(
                Kind.valueOf(parts[0]),
                parts.length > 1 ? Integer.parseInt(parts[1]) : 0,
                parts.length > 2 ? Integer.parseInt(parts[2]) : 0);
    }

    /** As a schema would write it. */
    @Override
    public String toString() {
        if (size == 0) {
            return kind.name();
        }
        return kind == Kind.TEXT ? "VARCHAR(" + size + ")" : kind + "(" + size + "," + scale + ")";
    }
}
