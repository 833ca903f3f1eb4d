package org.crosswalk.tools.sheet;

import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.crosswalk.tools.sheet.SheetOptions.DecimalMark;
import org.jspecify.annotations.Nullable;

/** Reads numbers with either decimal mark, and with their thousands set apart. */
final class NumberSpelling {
    private static final Pattern WITH_POINT = pattern('.', ',');
    private static final Pattern WITH_COMMA = pattern(',', '.');

    private NumberSpelling() {}

    static @Nullable Value read(String text, DecimalMark mark) {
        if (text.length() > 2 * Type.MAX_DIGITS + 2) {
            return null;
        }
        Matcher parts = (mark == DecimalMark.POINT ? WITH_POINT : WITH_COMMA).matcher(text);
        // Nobody sets thousands apart before an exponent, so the sign there is the other decimal mark.
        if (!parts.matches()
                || (parts.group("gap") != null && !parts.group("exponent").isEmpty())) {
            return null;
        }
        StringBuilder plain = new StringBuilder(parts.group("minus") == null ? "0" : "-0");
        parts.group("whole").chars().filter(Character::isDigit).forEach(plain::appendCodePoint);
        plain.append('.').append(parts.group("fraction") == null ? "" : parts.group("fraction"));
        return new Value.Decimal(
                new BigDecimal(plain.append(parts.group("exponent")).toString()));
    }

    private static Pattern pattern(char mark, char thousands) {
        return Pattern.compile("(?:(?<minus>[-\u2212])|\\+)?(?=[" + mark + "]?\\d)"
                + "(?<whole>\\d*|[1-9]\\d{0,2}(?<gap>[\\h'\u2019" + thousands + "])\\d{3}(?:\\k<gap>\\d{3}){0,20})"
                + "(?:[" + mark + "](?<fraction>\\d*))?(?<exponent>[eE][-+]?\\d{1,3}|)");
    }
}
