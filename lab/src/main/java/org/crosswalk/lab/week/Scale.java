package org.crosswalk.lab.week;

import com.google.common.primitives.Doubles;
import java.math.BigDecimal;
import java.util.random.RandomGenerator;

/**
 * How a campus writes a grade. The model keeps every grade as a score in percent. A letter keeps only the score's band,
 * and comes back as that band's middle.
 */
enum Scale {
    PERCENT,
    TENTHS,
    LETTER;

    static final int BANDS = 5;
    static final int FULL_MARKS = 100;
    static final int WITH_BONUS = 105;

    static int band(int score) {
        return Math.clamp(score / 10 - 5, 0, BANDS - 1);
    }

    static int middle(int band) {
        return lowest(band) + 5;
    }

    static int anyScore(int band, RandomGenerator random) {
        return lowest(band) + random.nextInt(10);
    }

    private static int lowest(int band) {
        return 50 + 10 * band;
    }

    Object show(int score) {
        return switch (this) {
            case PERCENT -> score;
            case TENTHS -> BigDecimal.valueOf(score, 1);
            case LETTER -> String.valueOf("FDCBA".charAt(band(score)));
        };
    }

    /** The letter of a grade that is written on this scale. Anything else, such as a placeholder, stays as it is. */
    String letter(String written) {
        Double number = Doubles.tryParse(written);
        return number == null
                ? written
                : LETTER.show((int) Math.round(this == TENTHS ? 10 * number : number))
                        .toString();
    }

    /** The mapping expression that turns {@code variable}, a grade on this scale, into one on the other. */
    String convert(String variable, Scale to) {
        if (this == to) {
            return variable;
        }
        if (this != LETTER && to != LETTER) {
            return to == TENTHS ? variable + " * 0.1" : "CAST(" + variable + " * 10 AS INTEGER)";
        }
        StringBuilder cases = new StringBuilder("CASE");
        for (int band = BANDS - 1; band > 0; band--) {
            cases.append(" WHEN %s %s %s THEN %s"
                    .formatted(variable, this == LETTER ? "=" : ">=", literal(lowest(band)), to.literal(middle(band))));
        }
        return cases + " ELSE " + to.literal(middle(0)) + " END";
    }

    String literal(int score) {
        return this == LETTER ? "'" + show(score) + "'" : show(score).toString();
    }
}
