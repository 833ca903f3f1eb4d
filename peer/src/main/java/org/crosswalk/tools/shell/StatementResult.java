package org.crosswalk.tools.shell;

import org.crosswalk.host.client.Answer;
import org.jspecify.annotations.Nullable;

/**
 * What a statement's user is told.
 *
 * @param message such as "2 rows updated"; a query has none
 * @param rows the answer to a query, or to RETURNING
 */
public record StatementResult(
        @Nullable String message, @Nullable Answer rows) {
    static StatementResult ofEdit(int count, String verb, @Nullable Answer returned) {
        return new StatementResult(count + (count == 1 ? " row " : " rows ") + verb, returned);
    }

    StatementResult endedWith(String words) {
        return message == null ? this : new StatementResult(message + words, rows);
    }
}
