package org.crosswalk.tools.sheet;

import static java.util.stream.Collectors.toSet;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.crosswalk.model.value.Value;

/** A spreadsheet takes a text of digits for a number, and keeps neither its leading zeros nor more than 15 digits. */
final class SpoiltDigits {
    private static final int KEPT_DIGITS = 15;
    private static final Pattern DIGITS = Pattern.compile("[0-9]{1,100}");

    private SpoiltDigits() {}

    /** The other texts that a spreadsheet may make of this one. */
    static Set<String> of(String text) {
        return Stream.of(RoundingMode.DOWN, RoundingMode.HALF_UP)
                .filter(_ -> DIGITS.matcher(text).matches())
                .map(mode -> new BigDecimal(text, new MathContext(KEPT_DIGITS, mode)).toPlainString())
                .filter(spoilt -> !spoilt.equals(text))
                .collect(toSet());
    }

    /** Whether a spreadsheet may have made it of another text. */
    static boolean mayBe(Value value) {
        return value instanceof Value.Text(String text)
                && DIGITS.matcher(text).matches()
                && (text.length() == 1 || !text.startsWith("0"));
    }

    /** A condition in SQL that all texts meet which can be spoilt. */
    static String canBefall(String column) {
        return "%1$s >= '0' AND %1$s < ':' AND (%1$s < '1' OR length(%1$s) > %2$d)".formatted(column, KEPT_DIGITS);
    }
}
