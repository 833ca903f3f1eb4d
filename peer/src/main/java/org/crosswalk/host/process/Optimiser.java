package org.crosswalk.host.process;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.logging.Logger;

/** Has a peer's {@link HotMethods} optimised one after another, on {@link SpareCores} or while it is strained. See journal/optimising-a-crowd.md. */
final class Optimiser {
    private static final Logger LOG = Logger.getLogger("peer");

    /** For so long it goes on after finding a spare core. A load that comes then waits for no more than this, and one method. */
    private static final Duration BURST = Duration.ofMillis(40);

    private static final int PROFILES_AT_ONCE = 50;

    /** The compiler idles between two requests, for longer than a method takes if the machine is full. */
    private static final int METHODS_AT_A_START = 25;

    /** About so much of a core goes into one peer. */
    static final Duration USUAL_WORK = Duration.ofSeconds(25);

    private static final String DELAY = "crosswalk.optimiseAfterSeconds";

    private final SpareCores cores =
            new SpareCores(SpareCores.LOAD, Runtime.getRuntime().availableProcessors());
    private final Duration delay = Duration.ofSeconds(Long.getLong(DELAY, 1));
    private final EngineLoad load;
    private volatile boolean isServing;
    private long burstEndsNs = System.nanoTime();

    Optimiser(EngineLoad load) {
        this.load = load;
    }

    /** The option for a peer that leaves the spare cores to busier ones for so long. With no delay, it begins while its crowd starts. */
    static String after(Duration delay) {
        return "-D" + DELAY + "=" + delay.toSeconds();
    }

    /** For a peer that waits for its crowd. */
    void whileStarting() {
        if (delay.isZero()) {
            start();
        }
    }

    void whileServing() {
        isServing = true;
        if (!delay.isZero()) {
            start();
        }
    }

    /** It does nothing in a JVM that takes no requests. */
    private void start() {
        if (Compilers.takeRequests()) {
            ClassCache.inUse()
                    .ifPresent(cache ->
                            Thread.ofPlatform().name("optimiser").daemon().start(() -> run(cache)));
        }
    }

    private boolean isUrgent() {
        return !isServing || load.isStrained();
    }

    private void run(Path cache) {
        try {
            for (long left = delay.toSeconds(); left > 0 && !isUrgent(); left--) {
                Thread.sleep(Duration.ofSeconds(1));
            }
            List<String> lines = Files.readAllLines(HotMethods.listOf(cache));
            // From here on the JVM counts the calls of what it compiles by itself, and optimises that whatever the
            // load.
            awaitTurn();
            Compilers.handBack();
            for (List<String> some : Lists.partition(lines, PROFILES_AT_ONCE)) {
                awaitTurn();
                Compilers.loadProfiles(HotMethods.find(some));
            }
            freeReplacedCode();
            for (List<String> some : Lists.partition(lines, isServing ? 1 : METHODS_AT_A_START)) {
                awaitTurn();
                Compilers.optimise(HotMethods.find(some));
            }
            freeReplacedCode();
            LOG.info("its everyday code is optimised");
        } catch (IOException | InterruptedException e) {
            LOG.warning("its code is optimised no further: " + e);
        }
    }

    /** Only full collections do that, and it takes two of them. A strained peer has no time for those. */
    private void freeReplacedCode() throws IOException, InterruptedException {
        for (int i = 0; i < 2; i++) {
            cores.await(this::isUrgent);
            if (!load.isStrained()) {
                System.gc();
            }
        }
    }

    private void awaitTurn() throws IOException, InterruptedException {
        if (System.nanoTime() - burstEndsNs > 0) {
            cores.await(this::isUrgent);
            burstEndsNs = System.nanoTime() + BURST.toNanos();
        }
    }
}
