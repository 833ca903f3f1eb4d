package org.crosswalk.exchange;

/** How far an edit can reach beyond the subject of its row, as its origin judges it. It is part of the edit's name. */
public enum Scope {
    /** Its row has no subject, or it changes what its origin says about a shared parent. */
    WIDE,
    /** It inserts or deletes a subject's row, and says of a shared parent only what its origin has always said. */
    ROW,
    /** It changes only cells that no shared parent takes over. */
    CELLS;

    private static final Scope[] ALL = values();

    static Scope of(int ordinal) {
        return ordinal < ALL.length ? ALL[ordinal] : WIDE;
    }
}
