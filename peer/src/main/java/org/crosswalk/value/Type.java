package org.crosswalk.value;

/**
 * A column's type.
 *
 * @param size the most digits of a decimal or characters of a text; 0 for no limit
 * @param scale the digits of a decimal after the point
 */
public record Type(Kind kind, int size, int scale) {
    public enum Kind {
        INTEGER,
        REAL,
        DECIMAL,
        TEXT,
        BOOLEAN,
        DATE,
        TIMESTAMP
    }

    /**
     * The value as a column of this type stores it. NULL and placeholders stay as they are.
     *
     * @throws ValueException if it does not fit
     */
    public Value fit(Value value) {
        throw new UnsupportedOperationException();
    }
}
