package org.crosswalk.tools.sheet;

import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** Says how far a long job is, every two seconds. A short one prints nothing. */
public final class Progress {
    private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

    private final PrintWriter out;
    private long shownNs = System.nanoTime();

    public Progress(PrintWriter out) {
        this.out = out;
    }

    public void show(String activity, long rows, long total) {
        if (System.nanoTime() - shownNs >= INTERVAL_NS) {
            shownNs = System.nanoTime();
            note(String.format(
                    Locale.ROOT, "%s: %,d of %,d rows (%d%%)", activity, rows, total, 100 * rows / Math.max(1, total)));
        }
    }

    public void note(String message) {
        out.println(message);
        out.flush();
    }
}
