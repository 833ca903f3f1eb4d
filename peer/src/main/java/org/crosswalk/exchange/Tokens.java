package org.crosswalk.exchange;

import java.util.Arrays;

/**
 * A token names one derivation or one pass. It is a hash of what that rests on, so a peer that derives the same again, even
 * on a new disk, gives it the same token. Its low bits are the column, so the cells of one firing share the rest.
 */
public final class Tokens {
    static final int COLUMN_BITS = 12;
    static final long COLUMN_MASK = (1 << COLUMN_BITS) - 1;
    static final long[] NONE = {};

    /** A longer part of a witness is sorted after its first token. Round a ring of six peers it has a hundred. */
    static final int LONGEST_UNSORTED = 12;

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

    public static boolean isOfExistence(long token) {
        return (token & COLUMN_MASK) == 0;
    }

    /** The same for all the cells of one write. */
    public static long writeOf(long edit) {
        return edit & ~COLUMN_MASK;
    }

    /** A number of so many bits. The edits of one transaction differ in their low bits alone. */
    static int scatter(long token, int bits) {
        return (int) ((token * 0x9e3779b97f4a7c15L) >>> (Long.SIZE - bits));
    }

    /** Puts a part of a witness in the order that {@link #indexOf} needs. */
    static long[] order(long[] tokens) {
        for (int i = 2; tokens.length > LONGEST_UNSORTED && i < tokens.length; i++) {
            if (tokens[i] < tokens[i - 1]) {
                Arrays.sort(tokens, 1, tokens.length);
                break;
            }
        }
        return tokens;
    }

    /** The first so many, each once, in that order. It spoils the array. */
    static long[] distinct(long[] tokens, int length) {
        boolean isLong = length > LONGEST_UNSORTED;
        if (isLong) {
            Arrays.sort(tokens, 1, length);
        }
        int kept = Math.min(1, length);
        for (int i = 1; i < length; i++) {
            long token = tokens[i];
            if (isLong ? token != tokens[0] && token != tokens[kept - 1] : search(tokens, kept, token) < 0) {
                tokens[kept++] = token;
            }
        }
        return Arrays.copyOf(tokens, kept);
    }

    /** Negative if this part of a witness lacks it. */
    static int indexOf(long[] tokens, long token) {
        if (tokens.length <= LONGEST_UNSORTED) {
            return search(tokens, tokens.length, token);
        }
        return tokens[0] == token ? 0 : Arrays.binarySearch(tokens, 1, tokens.length, token);
    }

    private static int search(long[] tokens, int length, long token) {
        for (int i = 0; i < length; i++) {
            if (tokens[i] == token) {
                return i;
            }
        }
        return -1;
    }

    private static long offset(Stamp transaction, long token) {
        return (writeOf(token) - writeOf(mix(0, transaction))) >>> COLUMN_BITS;
    }
}
