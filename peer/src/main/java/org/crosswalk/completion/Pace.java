package org.crosswalk.completion;

/**
 * How fast one backlog leaves its origin. Other origins' edits queue behind it at every peer on its way, and its own seals take
 * longer by as much. So it starts small, goes out evenly, and grows only while its seals take little longer than they did at best.
 */
final class Pace {
    /** {@code underWay} is how many rows were unsealed once these had left. */
    record Launch(int rows, int underWay, long atMs) {}

    /** How much a backlog may add to the time that a seal takes. */
    private static final long LEEWAY_MS = 500;

    private static final int FEWEST_ROWS = 200;

    /** A launch that a turn has made late by this much does not put off the next. */
    private static final long SLACK_MS = 50;

    private final int least;
    private final int most;
    private double window;
    private int rows;
    private double nextAtMs;
    private double shortestMs = Double.MAX_VALUE;
    private double latestMs;

    // A round lasts until the first launch that was made in it is sealed.
    private long roundSinceMs;
    private int seals;
    private long sumOfMs;
    private int mostUnderWay;

    Pace(int mostRows) {
        most = mostRows;
        least = Math.min(FEWEST_ROWS, most);
        window = least;
    }

    /** When the next transaction may leave; never, if that takes a seal. */
    long dueAtMs() {
        return rows == 0 ? 0 : rows < window ? (long) nextAtMs : Long.MAX_VALUE;
    }

    Launch launch(int more, long nowMs) {
        // Twice as fast as the window turns over, so that it fills although the way has become shorter.
        nextAtMs =
                (rows == 0 ? nowMs : Math.max(nextAtMs, (double) (nowMs - SLACK_MS))) + more * latestMs / (2 * window);
        rows += more;
        return new Launch(more, rows, nowMs);
    }

    void sealed(Launch launch, long nowMs) {
        rows -= launch.rows();
        seals++;
        sumOfMs += Math.max(1, nowMs - launch.atMs());
        mostUnderWay = Math.max(mostUnderWay, launch.underWay());
        if (launch.atMs() >= roundSinceMs) {
            adjust(mostUnderWay, (double) sumOfMs / seals);
            roundSinceMs = nowMs;
            seals = 0;
            sumOfMs = 0;
            mostUnderWay = 0;
        }
    }

    /** It goes by what was under way, since those launches were made under an earlier window. */
    private void adjust(int underWay, double tookMs) {
        latestMs = tookMs;
        // If the smallest window is slow too, the way is, and a backlog must still get through.
        shortestMs = window <= least ? tookMs : Math.min(shortestMs, tookMs);
        double ratio = (shortestMs + LEEWAY_MS) / tookMs;
        boolean isIdleWay = tookMs < shortestMs + LEEWAY_MS / 4.0;
        double fitting = underWay * (isIdleWay ? 2 : Math.min(ratio, 2));
        window = Math.clamp(ratio < 1 ? Math.min(window, fitting) : Math.max(window, fitting), least, most);
    }
}
