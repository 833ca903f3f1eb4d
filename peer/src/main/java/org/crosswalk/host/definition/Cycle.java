package org.crosswalk.host.definition;

import java.util.List;

/**
 * Mappings that can feed a value they made back into making another, so that the chase may have to be stopped.
 *
 * @param column where the first mapping puts what it makes, as {@code peer.table.column}
 * @param mappings their names, in the order in which the value passes them
 */
public record Cycle(Kind kind, String column, List<String> mappings) {
    /** What the first mapping does, from the most to the least likely to go on without end. */
    public enum Kind {
        COMPUTES_KEY,
        INVENTS,
        COMPUTES_VALUE
    }

    @Override
    public String toString() {
        String verb = switch (kind) {
            case COMPUTES_KEY -> "computes the key column ";
            case INVENTS -> "invents ";
            case COMPUTES_VALUE -> "computes ";
        };
        return verb + column + ": " + String.join(" -> ", mappings);
    }
}
