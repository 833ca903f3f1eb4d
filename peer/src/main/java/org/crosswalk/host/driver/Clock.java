package org.crosswalk.host.driver;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/** A steady clock that starts near zero. */
final class Clock {
    private static final long START_NS = System.nanoTime();

    private Clock() {}

    static long nowMs() {
        return NANOSECONDS.toMillis(System.nanoTime() - START_NS);
    }
}
