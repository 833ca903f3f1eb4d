package org.crosswalk.host.sql.translate;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An upper bound on how long terms become when SQLite merges subqueries into what reads them. It copies a subquery's expression
 * to each mention of that column, and heeds no limit of time, memory or stack meanwhile.
 */
final class Merging {
    /** For the statement's words, each of which may mention a column, times the length of that column. */
    private static final long MAX_CHARS = 10_000_000;

    private static final Pattern MENTION = Pattern.compile("t\\d{1,9}\\.c\\d{1,9}");

    private final int statementWords;

    /** By a column's name. Several subqueries may use one name, and then the longest counts. */
    private final Map<String, Long> columnChars = new HashMap<>();

    Merging(int statementWords) {
        this.statementWords = statementWords;
    }

    /** Notes that each of these columns stands for the terms in its place, of which a UNION has one in each half. */
    void define(List<Term> columns, List<List<Term>> halves) {
        for (int i = 0; i < halves.getFirst().size(); i++) {
            long chars = 0;
            for (List<Term> half : halves) {
                chars += chars(half.get(i).peek());
            }
            columnChars.merge(columns.get(i).peek(), chars, Math::max);
        }
    }

    boolean isSafe(Relation subquery) {
        return subquery.terms().stream().allMatch(term -> chars(term.peek()) <= MAX_CHARS / statementWords);
    }

    long chars(String sql) {
        TranslationLimit.spend(sql.length());
        long chars = sql.length();
        for (Matcher mention = MENTION.matcher(sql); mention.find(); ) {
            chars += columnChars.getOrDefault(mention.group(), 0L);
        }
        return Math.min(chars, MAX_CHARS + 1);
    }
}
