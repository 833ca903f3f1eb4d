package org.crosswalk.lab.simulation;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.crosswalk.engine.Engine;

/** An engine may spend hours on one turn, so a case is played on a thread that can be given up. */
final class Watchdog {
    private static final String ENGINE = Engine.class.getPackageName();
    private static final long LOOK_EVERY_MS = 50;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private Watchdog() {}

    /**
     * Only processor time within engines counts, so that neither a busy machine nor the reference model uses it up.
     *
     * @throws TimeoutException with the stack of the engine that was working when the time ran out
     */
    static <T> T run(Callable<T> work, long mostEngineMs) throws TimeoutException {
        FutureTask<T> task = new FutureTask<>(work);
        // The threads of the engines' large jobs join the group.
        ThreadGroup group = new ThreadGroup("case");
        Thread player = Thread.ofPlatform().group(group).daemon().start(task);
        Map<Long, Long> seenMs = new HashMap<>();
        for (long engineMs = 0; ; ) {
            try {
                return task.get(LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException e) {
                Thread[] threads = new Thread[group.activeCount() + 1];
                for (Thread thread : Arrays.copyOf(threads, group.enumerate(threads))) {
                    StackTraceElement[] stack = thread.getStackTrace();
                    long usedMs = TimeUnit.NANOSECONDS.toMillis(THREADS.getThreadCpuTime(thread.threadId()));
                    if (Arrays.stream(stack)
                            .anyMatch(frame -> frame.getClassName().startsWith(ENGINE))) {
                        engineMs += Math.max(0, usedMs - seenMs.getOrDefault(thread.threadId(), 0L));
                    }
                    seenMs.put(thread.threadId(), usedMs);
                    if (engineMs > mostEngineMs) {
                        player.interrupt();
                        e.setStackTrace(stack);
                        throw e;
                    }
                }
            } catch (InterruptedException | ExecutionException e) {
                throw new IllegalStateException("a case could not be played", e);
            }
        }
    }
}
