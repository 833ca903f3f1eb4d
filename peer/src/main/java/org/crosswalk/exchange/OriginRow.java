package org.crosswalk.exchange;

/**
 * Names the row at its origin that a fact was entered in, whatever key the mappings give it: by the table, and a hash of the
 * transaction and the row's place in it. A rename can bring another row under a key, and stamps cannot tell those two apart.
 */
public final class OriginRow {
    /** Of a fact that stands for no one row, or whose row is not known. */
    public static final long NONE = 0;

    private OriginRow() {}

    static long of(Transaction transaction, int write) {
        RowId row = transaction.writes().get(write).row();
        long place = Tokens.mix(Tokens.mix(0, transaction.stamp()), write) >>> Integer.SIZE;
        return row.isOfTable() ? (long) row.owner() << Integer.SIZE | place : NONE;
    }

    /** Whether they are two rows of one table. Rows of different tables may well be about the same thing. */
    public static boolean areRivals(long one, long other) {
        return one != other && one != NONE && other != NONE && (one ^ other) >>> Integer.SIZE == 0;
    }
}
