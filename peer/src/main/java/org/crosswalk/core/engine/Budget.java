package org.crosswalk.core.engine;

import org.crosswalk.core.replay.Replay;

/**
 * Ends a part of a turn once it has done enough. It counts the steps of replay and not edits or messages, since one edit of a popular row
 * can cost as much as a thousand others.
 */
final class Budget {
    /** A few tenths of a second. */
    private static final int STEPS = 8_000;

    private final Replay replay;
    private long endsAt;

    Budget(Replay replay) {
        this.replay = replay;
        renew();
    }

    void renew() {
        endsAt = replay.steps() + STEPS;
    }

    boolean isSpent() {
        return replay.steps() >= endsAt;
    }
}
