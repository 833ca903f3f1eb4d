package org.crosswalk.host.sql.translate;

import org.crosswalk.host.sql.syntax.StatementException;

/**
 * Upper bounds on what SQLite makes of a query while it prepares it, when it heeds no limit of time, memory or stack. It copies
 * a WITH query to each place that names it.
 *
 * @param copiedChars the text of all those copies
 * @param depth how deep the syntax is with them in place
 */
record Expansion(long copiedChars, int depth) {
    static final Expansion NONE = new Expansion(0, 0);

    private static final int MAX_COPIED_CHARS = 4 << 20;
    private static final int MAX_DEPTH = 2_000;

    Expansion {
        if (copiedChars > MAX_COPIED_CHARS || depth > MAX_DEPTH) {
            throw new StatementException("the query is too large once each WITH query stands where it is named");
        }
    }

    Expansion and(Expansion other) {
        return new Expansion(copiedChars + other.copiedChars, Math.max(depth, other.depth));
    }

    /** Of a WITH query that is this long once its own subqueries are merged. */
    Expansion copied(long chars) {
        return new Expansion(copiedChars + chars, depth);
    }

    /** Of a source that is named this deep in the syntax. */
    Expansion at(int deeper) {
        return new Expansion(copiedChars, depth + deeper);
    }
}
