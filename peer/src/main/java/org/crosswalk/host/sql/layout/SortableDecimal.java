package org.crosswalk.host.sql.layout;

import java.math.BigDecimal;
import java.math.BigInteger;
import org.crosswalk.model.value.ValueException;

/**
 * Spells a decimal as text that sorts as the numbers do, and is the same for equal numbers of any scale. One character
 * gives the sign and the place of the point, and the significant digits follow.
 */
public final class SortableDecimal {
    private static final int MAX_DIGITS = 4000;
    private static final char NEGATIVE = 0x2000;
    private static final char ZERO = 0x5000;
    private static final char POSITIVE = 0x8000;

    /** Sorts after every digit, which puts -1 after -1.5. */
    private static final char END = '~';

    private SortableDecimal() {}

    public static String encode(BigDecimal number) {
        if (number.signum() == 0) {
            return String.valueOf(ZERO);
        }
        BigDecimal shortest = number.stripTrailingZeros();
        int point = shortest.precision() - shortest.scale();
        if (Math.abs(point) > MAX_DIGITS || shortest.precision() > MAX_DIGITS) {
            throw new ValueException("a decimal has more than " + MAX_DIGITS + " digits");
        }
        String digits = shortest.unscaledValue().abs().toString();
        return number.signum() > 0
                ? (char) (POSITIVE + point) + digits
                : (char) (NEGATIVE - point) + complement(digits) + END;
    }

    /** The number, with zeros added up to the scale. */
    public static BigDecimal decode(String text, int scale) {
        char first = text.charAt(0);
        BigDecimal number;
        if (first == ZERO) {
            number = BigDecimal.ZERO;
        } else if (first > ZERO) {
            number = of(text.substring(1), first - POSITIVE);
        } else {
            number = of(complement(text.substring(1, text.length() - 1)), NEGATIVE - first)
                    .negate();
        }
        return number.scale() < scale ? number.setScale(scale) : number;
    }

    private static BigDecimal of(String digits, int point) {
        int scale = digits.length() - point;
        return digits.length() <= 18
                ? BigDecimal.valueOf(Long.parseLong(digits), scale)
                : new BigDecimal(new BigInteger(digits), scale);
    }

    private static String complement(String digits) {
        char[] flipped = digits.toCharArray();
        for (int i = 0; i < flipped.length; i++) {
            flipped[i] = (char) ('0' + '9' - flipped[i]);
        }
        return new String(flipped);
    }
}
