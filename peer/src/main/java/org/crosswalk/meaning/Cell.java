package org.crosswalk.meaning;

import org.crosswalk.value.Value;

/** A value with its provenance. A weak one (gathered or adopted) loses to another copy of the same edit. */
public record Cell(Value value, long author, Route route, boolean weak) {
    /** In a change: the cell is no longer given. */
    public static final Cell GONE = new Cell(Value.NULL, -1, Route.EMPTY, false);

    @Override
    public boolean equals(Object other) {
        return this == other
                || other instanceof Cell c && author == c.author && route == c.route && weak == c.weak && value.equals(c.value);
    }

    @Override
    public int hashCode() {
        return value.hashCode() * 31 + Long.hashCode(author);
    }
}
