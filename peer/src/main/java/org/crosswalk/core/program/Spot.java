package org.crosswalk.core.program;

/** A column of one of a mapping's body atoms, which go by their position. */
public record Spot(int atom, int column) {
    @Override
    public boolean equals(Object other) {
        return other instanceof Spot spot && atom == spot.atom && column == spot.column;
    }

    @Override
    public int hashCode() {
        return atom << 10 | column;
    }
}
