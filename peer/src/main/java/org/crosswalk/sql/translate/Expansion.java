package org.crosswalk.sql.translate;

import com.google.common.math.LongMath;
import java.util.List;
import org.crosswalk.sql.syntax.StatementException;

/**
 * Upper bounds on what SQLite makes of a query while it prepares it, when it heeds no limit of time, memory or stack. It copies
 * a WITH query to each place that names it, and a subquery's expression to each mention of that column.
 *
 * @param growth by which factor the second kind of copy may multiply the size of whatever reads this query
 * @param copiedChars the text of all copies of the first kind
 * @param depth how deep the syntax is with those in place
 */
record Expansion(long growth, long copiedChars, int depth) {
    static final Expansion NONE = new Expansion(1, 0, 0);

    private static final int MAX_COPIED_CHARS = 4 << 20;
    private static final int MAX_DEPTH = 2_000;

    /** No mention of a column is shorter. */
    private static final int CHARS_OF_A_MENTION = 5;

    Expansion {
        if (copiedChars > MAX_COPIED_CHARS || depth > MAX_DEPTH) {
            throw new StatementException("the query is too large once each WITH query stands where it is named");
        }
    }

    /** Of a SELECT with these result columns. */
    static Expansion of(List<Scope.Column> results) {
        int longest = results.stream()
                .map(Scope.Column::term)
                .filter(term -> term.form() != Term.Form.COLUMN)
                .mapToInt(term -> term.sql().length())
                .max()
                .orElse(0);
        return new Expansion(1 + longest / CHARS_OF_A_MENTION, 0, 0);
    }

    Expansion and(Expansion other) {
        return new Expansion(
                LongMath.saturatedMultiply(growth, other.growth),
                copiedChars + other.copiedChars,
                Math.max(depth, other.depth));
    }

    /** Of a WITH query with this text. */
    Expansion copied(String sql) {
        return new Expansion(growth, copiedChars + sql.length(), depth);
    }

    /** Of a source that is named this deep in the syntax. */
    Expansion at(int deeper) {
        return new Expansion(growth, copiedChars, depth + deeper);
    }

    Expansion unmerged() {
        return new Expansion(1, copiedChars, depth);
    }
}
