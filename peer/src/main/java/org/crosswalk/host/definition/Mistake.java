package org.crosswalk.host.definition;

import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import org.antlr.v4.runtime.ParserRuleContext;
import org.apache.commons.text.similarity.DamerauLevenshteinDistance;
import org.jspecify.annotations.Nullable;

/** Gives up on one clause of a file. {@link Problems#attempt} notes it, and reading goes on with the next clause. */
final class Mistake extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int line;
    private final String reason;
    private final @Nullable String suggestion;

    Mistake(ParserRuleContext where, String reason) {
        this(where.getStart().getLine(), reason, null);
    }

    Mistake(int line, String reason) {
        this(line, reason, null);
    }

    Mistake(int line, String reason, @Nullable String suggestion) {
        super(reason, null, false, false);
        this.line = line;
        this.reason = reason;
        this.suggestion = suggestion;
    }

    /** {@code what} is such as "peer", and {@code place} such as " in table exam", or empty. */
    static Mistake unknown(int line, String what, String name, String place, Collection<String> known) {
        return new Mistake(line, "unknown " + what + " " + name + place, nearest(name, known));
    }

    /** The known name that a slip of about one letter in three would explain. */
    static @Nullable String nearest(String name, Collection<String> known) {
        var near = new DamerauLevenshteinDistance(Math.clamp((name.length() + 1) / 3, 1, 4));
        Comparator<String> byDistance = Comparator.comparingInt(candidate -> distance(near, name, candidate));
        return known.stream()
                .filter(candidate -> distance(near, name, candidate) >= 0)
                .min(byDistance.thenComparing(Comparator.naturalOrder()))
                .orElse(null);
    }

    private static int distance(DamerauLevenshteinDistance near, String a, String b) {
        return near.apply(a.toLowerCase(Locale.ROOT), b.toLowerCase(Locale.ROOT));
    }

    Problem in(String file) {
        return new Problem(file, line, reason, suggestion);
    }
}
