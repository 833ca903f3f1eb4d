package org.crosswalk.exchange;

/**
 * A token names one derivation or one pass. It is a hash of what that rests on, so a peer that derives the same again, even
 * on a new disk, gives it the same token. Its low bits are the column, so the cells of one firing share the rest.
 */
public final class Tokens {
    static final int COLUMN_BITS = 12;
    static final long COLUMN_MASK = (1 << COLUMN_BITS) - 1;
    static final long[] NONE = {};

    private static final int HINT_BITS = 4;
    private static final long MOST_WRITES = 1 << 22;

    private Tokens() {}

    static long of(long hash, int column) {
        return (hash & ~COLUMN_MASK) | (column + 1);
    }

    static long mix(long hash, long more) {
        long mixed = (hash ^ (more + 0x9e3779b97f4a7c15L + (hash << 6))) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 29)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 32);
    }

    static long mix(long hash, Stamp stamp) {
        return mix(mix(hash, stamp.clock()), stamp.origin());
    }

    /** The token of the entry that a transaction's n-th write has in a column. It stands for that edit everywhere. */
    static long ofEdit(Stamp transaction, int write, int hint, int column) {
        return of(mix(0, transaction) + (((long) write << HINT_BITS | hint) << COLUMN_BITS), column);
    }

    public static boolean isEditOf(Stamp transaction, long token) {
        return offset(transaction, token) >>> HINT_BITS < MOST_WRITES;
    }

    /** The {@link Transaction.Write#hint} of an edit of this transaction. */
    public static int hintOf(Stamp transaction, long edit) {
        return (int) offset(transaction, edit) & ((1 << HINT_BITS) - 1);
    }

    public static boolean isOfExistence(long token) {
        return (token & COLUMN_MASK) == 0;
    }

    /** The same for all the cells of one write. */
    public static long writeOf(long edit) {
        return edit & ~COLUMN_MASK;
    }

    static boolean contains(long[] tokens, int length, long token) {
        for (int i = 0; i < length; i++) {
            if (tokens[i] == token) {
                return true;
            }
        }
        return false;
    }

    private static long offset(Stamp transaction, long token) {
        return (writeOf(token) - writeOf(mix(0, transaction))) >>> COLUMN_BITS;
    }
}
