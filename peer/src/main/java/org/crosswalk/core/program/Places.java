package org.crosswalk.core.program;

/** Numbers the columns and tables of a whole network. The two lowest bits of a place are 0, and are left to routes. */
public final class Places {
    /** The bits of a place above this one are its table's number. */
    public static final int TABLE_SHIFT = 13;
    /** A number that no table has. */
    public static final int NO_TABLE = 1 << 18;

    private Places() {}

    /** Column -1 is the table itself, which stands for its key columns too. */
    public static int of(int table, int column) {
        return table << TABLE_SHIFT | (column + 1) << 2;
    }
}
