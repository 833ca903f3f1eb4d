package org.crosswalk.sql.translate;

import java.util.function.Supplier;

/** A query that another reads as a table. SQLite merges the two, which lets it use indexes, unless the result could be huge. */
record Subquery(Relation rows, String sql, Expansion expansion) {
    /** For the statement's characters times the growth. */
    private static final long MAX_MERGED_CHARS = 2_000_000;

    static Subquery of(Supplier<Relation> translation, Program program) {
        Expansion around = program.expansion;
        program.expansion = Expansion.NONE;
        Relation rows = translation.get();
        Expansion own = program.expansion;
        program.expansion = around;
        // SQLite neither flattens a subquery with an OFFSET, nor pushes a condition down into it.
        return own.growth() > MAX_MERGED_CHARS / Math.max(1, program.statementChars)
                ? new Subquery(rows, "SELECT * FROM (" + rows.sql() + ") LIMIT -1 OFFSET 0", own.unmerged())
                : new Subquery(rows, rows.sql(), own);
    }
}
