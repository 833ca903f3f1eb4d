package org.crosswalk.shell;

import org.crosswalk.client.Answer;
import org.jspecify.annotations.Nullable;

/**
 * What a statement's user is told.
 *
 * @param message such as "2 rows updated"; a query has none
 * @param rows the answer to a query, or to RETURNING
 */
public record Effect(@Nullable String message, @Nullable Answer rows) {
    static Effect ofEdit(int count, String verb, @Nullable Answer returned) {
        return new Effect(count + (count == 1 ? " row " : " rows ") + verb, returned);
    }

    Effect endedWith(String words) {
        return message == null ? this : new Effect(message + words, rows);
    }
}
