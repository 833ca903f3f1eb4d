package org.crosswalk.host.sql.translate;

import java.util.List;
import java.util.function.Supplier;

/**
 * A query that another reads as a table. SQLite merges the two, which lets it use indexes, unless the result could be huge.
 *
 * @param merged the terms that then take the place of its columns, or none
 */
record Subquery(Relation rows, String sql, List<Term> merged, Expansion expansion) {
    /** SQLite neither flattens a subquery with an OFFSET, nor pushes a condition down into it. */
    static final String KEPT_APART = " LIMIT -1 OFFSET 0";

    static Subquery of(Supplier<Relation> translation, Program program) {
        Expansion around = program.expansion;
        program.expansion = Expansion.NONE;
        Relation rows = translation.get();
        Expansion own = program.expansion;
        program.expansion = around;
        return program.merging.isSafe(rows)
                ? new Subquery(rows, rows.sql(), rows.terms(), own)
                : new Subquery(rows, "SELECT * FROM (" + rows.sql() + ")" + KEPT_APART, List.of(), own);
    }
}
