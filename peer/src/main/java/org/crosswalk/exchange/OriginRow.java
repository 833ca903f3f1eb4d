package org.crosswalk.exchange;

/**
 * Names the row at its origin that a fact was entered in, whatever key the mappings give it: by the table, and a hash of the
 * transaction and the row's place in it. A rename can bring another row under a key, and stamps cannot tell those two apart.
 */
public final class OriginRow {
    /** Of a fact that stands for no one row, or whose row is not known. */
    public static final long NONE = 0;

    /**
     * Of a fact that a guard has only mentioned, as an enrolment does its student. It yields to what the same transaction has said
     * in a row of its own, or a parent would have a family for each guard that names it, and each child would carry them all.
     */
    public static final long MENTIONED = 1;

    /** Of a marker that hides a gathered row. It spares what later inserts give, which have the same source. */
    public static final long GATHERED = 2;

    private OriginRow() {}

    static long of(Transaction transaction, int write) {
        RowId row = transaction.writes().get(write).row();
        long place = Tokens.mix(Tokens.mix(0, transaction.stamp()), write) >>> Integer.SIZE;
        return row.isOfTable() ? (long) row.owner() << Integer.SIZE | place : NONE;
    }

    public static boolean isKnown(long row) {
        return row != NONE && row != MENTIONED && row != GATHERED;
    }

    /** The id of the table of a row that {@linkplain #isKnown is known}, and else 0. */
    public static int table(long row) {
        return (int) (row >>> Integer.SIZE);
    }

    /** Whether they are two rows of one table. Rows of different tables may well be about the same thing. */
    public static boolean areRivals(long one, long other) {
        return one != other && isKnown(one) && isKnown(other) && (one ^ other) >>> Integer.SIZE == 0;
    }
}
