package org.crosswalk.exchange;

import java.util.Arrays;

/** Sorted sets of tokens. */
final class Tokens {
    private Tokens() {}

    /** Sorts them in place, and returns each once. */
    static long[] of(long[] tokens) {
        Arrays.sort(tokens);
        int size = 0;
        for (long token : tokens) {
            if (size == 0 || tokens[size - 1] != token) {
                tokens[size++] = token;
            }
        }
        return size == tokens.length ? tokens : Arrays.copyOf(tokens, size);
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

    /** How many are in both. */
    static int shared(long[] a, long[] b) {
        int shared = 0;
        for (int i = 0, j = 0; i < a.length && j < b.length; ) {
            int order = Long.compare(a[i], b[j]);
            shared += order == 0 ? 1 : 0;
            i += order <= 0 ? 1 : 0;
            j += order >= 0 ? 1 : 0;
        }
        return shared;
    }
}
