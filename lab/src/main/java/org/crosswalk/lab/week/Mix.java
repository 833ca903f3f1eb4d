package org.crosswalk.lab.week;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Counts edits by kind, and keeps their shares: a kind that one campus cannot make is made up for by the next. */
final class Mix {
    private final long[] counts = new long[Kind.values().length];
    private long total;

    void count(Kind kind, int edits) {
        counts[kind.ordinal()] += edits;
        total += edits;
    }

    @Nullable
    Kind furthestBehind(Set<Kind> possible) {
        Kind furthest = null;
        for (Kind kind : possible) {
            if (furthest == null || behind(kind) > behind(furthest)) {
                furthest = kind;
            }
        }
        return furthest;
    }

    private double behind(Kind kind) {
        return kind.share * (total + 1) - counts[kind.ordinal()];
    }

    long of(Kind kind) {
        return counts[kind.ordinal()];
    }

    long total() {
        return total;
    }
}
