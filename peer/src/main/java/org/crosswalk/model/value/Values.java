package org.crosswalk.model.value;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.List;

/** The order of values, and their spellings. */
public final class Values {
    private static final int MAX_SHOWN_CHARS = 80;
    private static final HexFormat HEX = HexFormat.of();

    private enum Family {
        NULL,
        NUMBER,
        TEXT,
        BOOLEAN,
        TIME,
        PLACEHOLDER
    }

    private Values() {}

    /** As {@link List#equals}, without its iterators. */
    @SuppressWarnings("ReferenceEquality")
    public static boolean areEqual(List<Value> some, List<Value> others) {
        if (some == others) {
            return true;
        }
        int left = some.size();
        if (left != others.size()) {
            return false;
        }
        while (left > 0 && some.get(left - 1).equals(others.get(left - 1))) {
            left--;
        }
        return left == 0;
    }

    /**
     * Orders all values: NULL, numbers, texts, booleans, times, placeholders. NumberArithmetic of different kinds go by their
     * size, and a date counts as its midnight, so only among values fitted to one type does 0 imply {@code equals}.
     */
    public static int compare(Value a, Value b) {
        if (!comparable(a, b)) {
            return family(a).compareTo(family(b));
        }
        return switch (a) {
            case Value.Null _ -> 0;
            case Value.Int(long x) when b instanceof Value.Int(long y) -> Long.compare(x, y);
            case Value.Real(double x) when b instanceof Value.Real(double y) -> Double.compare(x, y);
            case Value.Int _, Value.Real _, Value.Decimal _ ->
                NumberArithmetic.decimal(a).compareTo(NumberArithmetic.decimal(b));
            case Value.Text(String x) -> Texts.compare(x, Texts.of(b));
            case Value.Bool(boolean x) -> Boolean.compare(x, Operator.truth(b));
            case Value.Date _, Value.Timestamp _ -> Times.timestamp(a).compareTo(Times.timestamp(b));
            case Value.Placeholder x -> {
                Value.Placeholder y = (Value.Placeholder) b;
                int order = Long.compareUnsigned(x.high(), y.high());
                yield order != 0 ? order : Long.compareUnsigned(x.low(), y.low());
            }
        };
    }

    /** For messages: as SQL would write it, with a long text cut short. */
    public static String text(Value value) {
        return switch (value) {
            case Value.Text(String text) -> {
                String shown = Texts.substring(text, 1, MAX_SHOWN_CHARS);
                yield "'" + shown.replace("'", "''") + (shown.length() < text.length() ? "...'" : "'");
            }
            case Value.Decimal(BigDecimal number)
            when Math.abs((long) number.scale()) > MAX_SHOWN_CHARS -> number.toString();
            case Value.Placeholder placeholder -> "placeholder " + hex(placeholder);
            default -> plain(value);
        };
    }

    /** In full and without quotes, as {@code CAST(value AS TEXT)} spells a real value. */
    public static String plain(Value value) {
        return switch (value) {
            case Value.Null _ -> "NULL";
            case Value.Int(long number) -> Long.toString(number);
            case Value.Real(double number) ->
                BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
            case Value.Decimal(BigDecimal number) -> number.toPlainString();
            case Value.Text(String text) -> text;
            case Value.Bool(boolean truth) -> Boolean.toString(truth);
            case Value.Date(LocalDate date) -> date.toString();
            case Value.Timestamp(LocalDateTime time) -> DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time);
            case Value.Placeholder placeholder -> hex(placeholder);
        };
    }

    /** The 32 hexadecimal digits by which clients know a placeholder. */
    public static String hex(Value.Placeholder placeholder) {
        return HEX.toHexDigits(placeholder.high()) + HEX.toHexDigits(placeholder.low());
    }

    /**
     * The inverse of {@link #hex}.
     *
     * @throws ValueException unless it is given 32 hexadecimal digits
     */
    public static Value.Placeholder placeholder(String hex) {
        if (hex.length() != 32 || !hex.chars().allMatch(HexFormat::isHexDigit)) {
            throw new ValueException("a placeholder is 32 hexadecimal digits, not " + text(new Value.Text(hex)));
        }
        return new Value.Placeholder(
                HexFormat.fromHexDigitsToLong(hex, 0, 16), HexFormat.fromHexDigitsToLong(hex, 16, 32));
    }

    /**
     * The exact decimal that a text such as {@code 8.50} or {@code 1e3} spells.
     *
     * @throws ValueException if it spells none, or one of more than {@link Type#MAX_DIGITS} digits
     */
    public static Value.Decimal number(String text) {
        return NumberArithmetic.parse(text);
    }

    static boolean comparable(Value a, Value b) {
        return family(a) == family(b);
    }

    private static Family family(Value value) {
        return switch (value) {
            case Value.Null _ -> Family.NULL;
            case Value.Int _, Value.Real _, Value.Decimal _ -> Family.NUMBER;
            case Value.Text _ -> Family.TEXT;
            case Value.Bool _ -> Family.BOOLEAN;
            case Value.Date _, Value.Timestamp _ -> Family.TIME;
            case Value.Placeholder _ -> Family.PLACEHOLDER;
        };
    }
}
