package org.crosswalk.lab.process;

import java.io.IOException;
import java.time.Duration;

/** Waiting, always with a limit. */
public final class Patience {
    /** Far more than anything should take, so that a busy machine fails no test. */
    public static final Duration LIMIT = Duration.ofSeconds(90);

    private static final int LOOK_EVERY_MS = 25;

    public interface Condition {
        boolean isMet() throws IOException;
    }

    private Patience() {}

    public static void sleep(long durationMs) {
        try {
            Thread.sleep(durationMs);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted", e);
        }
    }

    /** A condition that cannot be read counts as not yet met. */
    public static void await(String what, Condition condition) {
        await(what, LIMIT, condition);
    }

    public static void await(String what, Duration limit, Condition condition) {
        long deadline = System.nanoTime() + limit.toNanos();
        IOException last = null;
        while (System.nanoTime() < deadline) {
            try {
                if (condition.isMet()) {
                    return;
                }
            } catch (IOException e) {
                last = e;
            }
            sleep(LOOK_EVERY_MS);
        }
        throw new AssertionError("waited in vain until " + what + (last == null ? "" : ": " + last), last);
    }
}
