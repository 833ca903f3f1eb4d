package org.crosswalk.exchange;

import java.util.Arrays;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/** The tokens of one row, written once and then referred to by position. A peer numbers its tokens, so gaps are small. */
final class Tokens {
    private final long[] sorted;

    private Tokens(long[] sorted) {
        this.sorted = sorted;
    }

    static long[] union(long[] a, long[] b) {
        if (a.length == 0) {
            return b;
        }
        long[] all = new long[a.length + b.length];
        int size = 0;
        for (int i = 0, j = 0; i < a.length || j < b.length; size++) {
            all[size] = j == b.length || (i < a.length && a[i] <= b[j]) ? a[i] : b[j];
            i += i < a.length && a[i] == all[size] ? 1 : 0;
            j += j < b.length && b[j] == all[size] ? 1 : 0;
        }
        return size == all.length ? all : Arrays.copyOf(all, size);
    }

    static boolean includes(long[] all, long[] some) {
        int found = 0;
        for (int i = 0; i < all.length && found < some.length && all[i] <= some[found]; i++) {
            found += all[i] == some[found] ? 1 : 0;
        }
        return found == some.length;
    }

    /** Sorts the given tokens in place, and writes each once. */
    static Tokens write(long[] tokens, Encoder out) {
        Arrays.sort(tokens);
        int size = 0;
        for (long token : tokens) {
            if (size == 0 || tokens[size - 1] != token) {
                tokens[size++] = token;
            }
        }
        out.number(size);
        for (int i = 0; i < size; i++) {
            out.number(i == 0 ? tokens[0] : tokens[i] - tokens[i - 1]);
        }
        return new Tokens(Arrays.copyOf(tokens, size));
    }

    static Tokens read(Decoder in) {
        long[] sorted = new long[in.count()];
        for (int i = 0; i < sorted.length; i++) {
            sorted[i] = (i == 0 ? 0 : sorted[i - 1]) + in.number();
        }
        return new Tokens(sorted);
    }

    int position(long token) {
        return Arrays.binarySearch(sorted, token);
    }

    long at(int position) {
        return sorted[position];
    }
}
