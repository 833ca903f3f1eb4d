package org.crosswalk.core.store;

import java.util.Arrays;

/** A key in the order of the store. Its first sixteen bytes mostly decide, and are compared without a look at the array. */
@SuppressWarnings("ArrayRecordComponent")
record SortedKey(long first, long second, byte[] bytes) implements Comparable<SortedKey> {
    SortedKey(byte[] bytes) {
        this(wordAt(bytes, 0), wordAt(bytes, Long.BYTES), bytes);
    }

    /** Shifted, so that signed order is the bytes' unsigned one. */
    private static long wordAt(byte[] bytes, int from) {
        long word = 0;
        for (int at = from; at < from + Long.BYTES; at++) {
            word = word << 8 | (at < bytes.length ? bytes[at] & 0xff : 0);
        }
        return word ^ Long.MIN_VALUE;
    }

    @Override
    public int compareTo(SortedKey other) {
        if (first != other.first) {
            return first < other.first ? -1 : 1;
        } else if (second != other.second) {
            return second < other.second ? -1 : 1;
        }
        return Arrays.compareUnsigned(bytes, other.bytes);
    }
}
