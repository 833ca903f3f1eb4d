package org.crosswalk.host.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Comparators;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.lang.reflect.Executable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.logging.Logger;

/** Has a serving peer's {@link HotMethods} optimised one after another, while the machine has cores that nobody else wants. */
final class Optimiser {
    private static final Logger LOG = Logger.getLogger("peer");

    /** Its fourth word begins with the number of threads that run or wait for a core at this moment. */
    static final Path LOAD = Path.of("/proc/loadavg");

    private static final Duration BURST = Duration.ofMillis(40);
    private static final long LONGEST_PAUSE_MS = 2_000;

    /** Code is thrown away when it meets what the rehearsal has not, so the list is gone through again, at doubling intervals. */
    private static final Duration FIRST_REST = Duration.ofSeconds(20);

    private static final Duration LONGEST_REST = Duration.ofMinutes(20);

    /** With more of the cores in use, peers begin to queue for them. */
    private static final double MOST_IN_USE = Double.parseDouble(System.getProperty("spare", "0.75"));

    private final Path list;
    private final double mostRunning = Math.max(1, Runtime.getRuntime().availableProcessors() * MOST_IN_USE);
    private long pauseMs = LONGEST_PAUSE_MS;
    private long burstEndsNs = System.nanoTime();

    private Optimiser(Path list) {
        this.list = list;
    }

    /** Does nothing in a JVM that takes no requests. */
    static void start() {
        if (Compilers.takeRequests()) {
            ClassCache.inUse()
                    .map(cache -> new Optimiser(HotMethods.listOf(cache)))
                    .ifPresent(optimiser -> Thread.ofPlatform().name("optimiser").daemon().start(optimiser::run));
        }
    }

    private void run() {
        try {
            // The cache's folder may be deleted at any time.
            try (FileChannel file = FileChannel.open(list)) {
                for (Duration rest = FIRST_REST; ; rest = Comparators.min(rest.multipliedBy(2), LONGEST_REST)) {
                    optimiseAll(new BufferedReader(Channels.newReader(file.position(0), UTF_8)));
                    Thread.sleep(rest);
                }
            }
        } catch (IOException | InterruptedException e) {
            LOG.warning("its code is optimised no further: " + e);
        }
    }

    private void optimiseAll(BufferedReader lines) throws IOException, InterruptedException {
        int left = Integer.getInteger("most", 99999); // TRIAL
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
            if (left-- == 0) return; // TRIAL
            awaitTurn();
            Optional<Executable> method = HotMethods.find(line);
            if (method.isPresent()) {
                Compilers.optimise(method.get());
            }
        }
    }

    private void awaitTurn() throws IOException, InterruptedException {
        if (System.nanoTime() - burstEndsNs < 0) {
            return;
        }
        while (true) {
            Thread.sleep(ThreadLocalRandom.current().nextLong(pauseMs + 1));
            if (running() <= mostRunning) {
                break;
            }
            pauseMs = Math.min(LONGEST_PAUSE_MS, 2 * pauseMs + 10);
        }
        pauseMs /= 2;
        burstEndsNs = System.nanoTime() + BURST.toNanos();
    }

    private static int running() throws IOException {
        return Integer.parseInt(Files.readString(LOAD).split("[ /]", -1)[3]);
    }
}
