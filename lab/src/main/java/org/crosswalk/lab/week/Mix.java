package org.crosswalk.lab.week;

import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Counts edits by kind, and keeps their shares: a kind that one campus cannot make is made up for by the next. */
final class Mix {
    private final Map<Kind, Long> counts = new EnumMap<>(Kind.class);
    private final Habits habits;
    private long total;

    Mix(Habits habits) {
        this.habits = habits;
    }

    void count(Kind kind, long edits) {
        counts.merge(kind, edits, Long::sum);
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
        return habits.shares().applyAsDouble(kind) * (total + 1) - of(kind);
    }

    long of(Kind kind) {
        return counts.getOrDefault(kind, 0L);
    }

    long total() {
        return total;
    }
}
