package org.crosswalk.host.driver;

import java.util.ArrayDeque;
import java.util.Deque;

/** Decides how many of the latest steps are kept for clients that resume their stream of changes. */
final class Retention {
    static final int MIN_STEPS = 1000;
    static final int MIN_CHANGES = 20_000;

    /** A thousand steps of a bulk load would be a second copy of the tables. */
    static final int MAX_CHANGES = 300_000;

    private final long lastStepAtStart;
    private final Deque<Integer> keptSizes = new ArrayDeque<>();
    private long keptChanges;
    private long lastStep;

    Retention(long lastStep) {
        this.lastStepAtStart = lastStep;
        this.lastStep = lastStep;
    }

    void add(int changes) {
        lastStep++;
        keptSizes.addLast(Math.max(1, changes));
        keptChanges += keptSizes.getLast();
        while (isEnough(keptSizes.size() - 1, keptChanges - keptSizes.getFirst())) {
            keptChanges -= keptSizes.removeFirst();
        }
    }

    /** The last step that need not be kept. */
    long lastExpired() {
        if (lastStep - keptSizes.size() > lastStepAtStart) {
            return lastStep - keptSizes.size();
        }
        // The sizes of the steps from before this start are not known, so each counts as one change.
        return Math.max(0, Math.min(lastStepAtStart, lastStep - MIN_CHANGES));
    }

    private static boolean isEnough(int steps, long changes) {
        return changes >= MAX_CHANGES || (steps >= MIN_STEPS && changes >= MIN_CHANGES);
    }
}
