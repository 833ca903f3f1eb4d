package org.crosswalk.host.process;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.lang.reflect.Executable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.logging.Logger;

/** Has a serving peer's {@link HotMethods} optimised one after another, on {@link SpareCores}. See journal/optimising-a-crowd.md. */
final class Optimiser {
    private static final Logger LOG = Logger.getLogger("peer");

    /** For so long it goes on after finding a spare core. A load that comes then waits for no more than this, and one method. */
    private static final Duration BURST = Duration.ofMillis(40);

    private static final int PROFILES_AT_ONCE = 50;

    private final SpareCores cores =
            new SpareCores(SpareCores.LOAD, Runtime.getRuntime().availableProcessors());
    private long burstEndsNs = System.nanoTime();

    private Optimiser() {}

    /** For a peer that has begun to serve. It does nothing in a JVM that takes no requests. */
    static void start() {
        if (Compilers.takeRequests()) {
            Compilers.handBack();
            ClassCache.inUse()
                    .ifPresent(cache ->
                            Thread.ofPlatform().name("optimiser").daemon().start(() -> new Optimiser().run(cache)));
        }
    }

    private void run(Path cache) {
        try {
            List<String> lines = Files.readAllLines(HotMethods.listOf(cache));
            for (List<String> some : Lists.partition(lines, PROFILES_AT_ONCE)) {
                awaitTurn();
                Compilers.loadProfiles(some.stream()
                        .flatMap(line -> HotMethods.find(line).stream())
                        .toList());
            }
            freeReplacedCode();
            for (String line : lines) {
                awaitTurn();
                Executable method = HotMethods.find(line).orElse(null);
                if (method != null) {
                    Compilers.optimise(method);
                }
            }
            freeReplacedCode();
            LOG.info("its everyday code is optimised");
        } catch (IOException | InterruptedException e) {
            LOG.warning("its code is optimised no further: " + e);
        }
    }

    /** Only full collections do that, and it takes two of them. */
    private void freeReplacedCode() throws IOException, InterruptedException {
        for (int i = 0; i < 2; i++) {
            cores.await();
            System.gc();
        }
    }

    private void awaitTurn() throws IOException, InterruptedException {
        if (System.nanoTime() - burstEndsNs > 0) {
            cores.await();
            burstEndsNs = System.nanoTime() + BURST.toNanos();
        }
    }
}
