package org.crosswalk.host.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;

/**
 * Finds moments at which the machine has cores that nobody wants. Peers need no agreement for that: each looks at a random time, and
 * sees those that have begun before it. A low priority would not do, since Linux gives each peer's session its own share.
 */
final class SpareCores {
    /** Its fourth word begins with the number of threads that run or wait for a core at this moment. Only Linux has it. */
    static final Path LOAD = Path.of("/proc/loadavg");

    /** With more of the cores in use, peers begin to queue for them. */
    static final double MOST_IN_USE = 0.75;

    private static final long SHORTEST_BUSY_PAUSE_MS = 10;
    private static final long LONGEST_PAUSE_MS = 2_000;

    private final Path load;
    private final double mostRunning;
    private long longestPauseMs = LONGEST_PAUSE_MS;

    SpareCores(Path load, int cores) {
        this.load = load;
        mostRunning = Math.max(1, cores * MOST_IN_USE);
    }

    /** Returns when there is one, or when the work is too urgent to wait. */
    void await(BooleanSupplier isUrgent) throws IOException, InterruptedException {
        while (!isUrgent.getAsBoolean()) {
            Thread.sleep(ThreadLocalRandom.current().nextLong(longestPauseMs + 1));
            if (look()) {
                return;
            }
        }
    }

    /** Whether there is a core to spare just now. */
    boolean look() throws IOException {
        boolean isSpare = Integer.parseInt(Files.readString(load).split("[ /]", -1)[3]) <= mostRunning;
        longestPauseMs =
                isSpare ? longestPauseMs / 2 : Math.clamp(2 * longestPauseMs, SHORTEST_BUSY_PAUSE_MS, LONGEST_PAUSE_MS);
        return isSpare;
    }

    long longestPauseMs() {
        return longestPauseMs;
    }
}
