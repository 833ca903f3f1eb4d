package org.crosswalk.host.sql;

import java.time.Duration;

/** When a query's time is up. */
record Deadline(Duration limit, long startNs) {
    static final Deadline NONE = after(Duration.ofNanos(Long.MAX_VALUE));

    static Deadline after(Duration limit) {
        return new Deadline(limit, System.nanoTime());
    }

    long remainingNs() {
        return limit.toNanos() - (System.nanoTime() - startNs);
    }

    boolean hasPassed() {
        return remainingNs() <= 0;
    }

    QueryException exceeded() {
        return new QueryException(
                QueryException.Reason.TOO_SLOW,
                "the query was stopped at its time limit of " + limit.toSeconds() + " seconds");
    }
}
