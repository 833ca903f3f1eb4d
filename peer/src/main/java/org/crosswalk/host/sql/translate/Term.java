package org.crosswalk.host.sql.translate;

import static java.util.stream.Collectors.joining;

import java.util.List;
import org.crosswalk.host.sql.layout.Cells;
import org.crosswalk.host.sql.layout.SqlType;
import org.crosswalk.host.sql.syntax.StatementException;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * An expression, translated for SQLite.
 *
 * @param sql needs no parentheses around it
 * @param constant its value, if that is the same for all rows
 * @param doubts for a condition: the terms that make it NULL when they are placeholders
 */
record Term(String sql, SqlType type, Form form, @Nullable Value constant, List<Term> doubts) {
    /** Nested terms that each repeat their operands would otherwise grow without bound. */
    private static final int MAX_CHARS = 2_000_000;

    /** What a term takes beside its text. */
    private static final int OWN_CHARS = 16;

    enum Form {
        /** A column, which may have an index and may hold a placeholder. */
        COLUMN,
        /** Anything else that may be a placeholder. */
        OPEN,
        /** Never a placeholder. */
        KNOWN
    }

    Term {
        if (sql.length() > MAX_CHARS) {
            throw new StatementException("an expression is too large");
        }
        TranslationLimit.spend(OWN_CHARS);
    }

    @Override
    public String sql() {
        TranslationLimit.spend(sql.length());
        return sql;
    }

    /** The text for looking at, and not for copying. */
    String peek() {
        return sql;
    }

    static Term column(String sql, SqlType type) {
        return new Term(sql, type, Form.COLUMN, null, List.of());
    }

    static Term open(String sql, SqlType type) {
        return new Term(sql, type, Form.OPEN, null, List.of());
    }

    static Term known(String sql, SqlType type) {
        return new Term(sql, type, Form.KNOWN, null, List.of());
    }

    static Term of(Value value) {
        return of(value, SqlType.of(value));
    }

    static Term of(Value value, SqlType type) {
        Form form = value instanceof Value.Placeholder ? Form.OPEN : Form.KNOWN;
        return new Term(Cells.literal(value), type, form, value, List.of());
    }

    static Term condition(String sql, List<Term> doubts) {
        List<Term> open =
                doubts.stream().filter(Term::mayBePlaceholder).distinct().toList();
        return new Term("(" + sql + ")", SqlType.BOOLEAN, Form.KNOWN, null, open);
    }

    static String list(List<Term> terms) {
        return terms.stream().map(Term::sql).collect(joining(", "));
    }

    boolean mayBePlaceholder() {
        return form != Form.KNOWN;
    }

    /** The same, but NULL in place of a placeholder. The empty blob sorts between real values and placeholders. */
    Term orNull() {
        return mayBePlaceholder() ? known("nullif(min(" + sql() + ", x''), x'')", type) : this;
    }

    /** A test that this text has neither a NUL nor a letter outside ASCII. It is not true of a placeholder. */
    String isAscii() {
        return "typeof(" + sql() + ") = 'text' AND length(" + sql() + ") = octet_length(" + sql() + ")";
    }

    /** For ORDER BY and GROUP BY, where SQLite would take a whole number for the position of a column. */
    String asKey() {
        // Its parser makes such a number of a test like 7 IS NULL.
        boolean isTest = form == Form.KNOWN && type.equals(SqlType.BOOLEAN);
        return constant != null ? "NULL" : isTest ? "CAST(" + sql() + " AS INTEGER)" : sql();
    }
}
