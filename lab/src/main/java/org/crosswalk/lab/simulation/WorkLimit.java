package org.crosswalk.lab.simulation;

import com.google.common.base.Throwables;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.crosswalk.lab.simulation.check.Undecided;

/**
 * Ends a case whose engines do too much, also within a turn that would never end. Work is counted in iterations of the
 * engines' loops, so a verdict does not depend on the machine, its load or the compiler's warmth.
 */
public record WorkLimit(long iterations) {
    /** What a drawn case may take: about five seconds of one core. */
    static final WorkLimit USUAL = new WorkLimit(200_000_000);

    /** For long cases that are kept for their answers, and not for their cost. */
    static final WorkLimit AMPLE = new WorkLimit(12 * USUAL.iterations);

    /** Only for a loop that is not counted, such as one in a rule or a library. */
    private static final long PATIENCE_MINUTES = 20;

    /** It is an error, so that no engine takes it for a fault of its input. */
    static final class Exceeded extends Error {
        private static final long serialVersionUID = 1;
    }

    /** The threads of one case, which take turns. Those of the engines' large jobs join the group by themselves. */
    private static final class Account extends ThreadGroup {
        private long left;

        Account(long iterations) {
            super("case");
            left = iterations;
        }
    }

    static {
        LoopCounting.install();
    }

    /** {@link LoopCounting} has every loop of an engine call this. */
    public static void count() {
        if (Thread.currentThread().getThreadGroup() instanceof Account account && --account.left < 0) {
            throw new Exceeded();
        }
    }

    /** How much of it the work of this thread has used so far. */
    long used() {
        return iterations - ((Account) Thread.currentThread().getThreadGroup()).left;
    }

    /** Within {@link #run}: has the judges' own use of the core counted apart from the case's. At this limit, the case is undecided. */
    void runAside(Runnable judging) {
        Account account = (Account) Thread.currentThread().getThreadGroup();
        long left = account.left;
        account.left = iterations;
        try {
            judging.run();
        } catch (Exceeded _) {
            throw new Undecided("are too large for the sequential run");
        } finally {
            account.left = left;
        }
    }

    /** Whether the work ends within this limit. Any other failure is thrown, as the cause of an {@link IllegalStateException}. */
    public boolean allows(Runnable work) {
        try {
            run(Executors.callable(work));
            return true;
        } catch (IllegalStateException e) {
            if (Throwables.getRootCause(e) instanceof Exceeded) {
                return false;
            }
            throw e;
        }
    }

    /** Runs the work on a thread of its own, in which {@link Exceeded} is thrown at the limit. */
    <T> T run(Callable<T> work) {
        FutureTask<T> task = new FutureTask<>(work);
        Thread.ofPlatform().group(new Account(iterations)).daemon().start(task);
        try {
            return task.get(PATIENCE_MINUTES, TimeUnit.MINUTES);
        } catch (InterruptedException | ExecutionException | TimeoutException e) {
            throw new IllegalStateException("a case could not be played", e);
        }
    }
}
