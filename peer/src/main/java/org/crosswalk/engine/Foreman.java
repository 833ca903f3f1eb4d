package org.crosswalk.engine;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Branch;
import org.jspecify.annotations.Nullable;

/**
 * Keeps turns short. Each task is tried at once. One that proves too large is taken back, and done as a {@link Job} on a
 * branch of the store, which is merged if nothing that it has read has changed meanwhile. Otherwise the job is run again,
 * and this time the tasks that would change what it read wait for it. One job runs at a time.
 */
final class Foreman {
    /** Notes how things stand now, and returns how to make a bench of that on a branch's batch, in another thread. */
    interface Outfitter {
        Function<Batch, Bench> freeze();
    }

    /** {@code work} may run several times, and {@code then} takes the one result that counts, in the turn that keeps it. */
    private record Task<T>(Function<Bench, T> work, Consumer<T> then) {
        Runnable on(Bench bench) {
            T result = work.apply(bench);
            return () -> then.accept(result);
        }
    }

    /** Not all writes can be made to wait. A task that they have spoilt this often gets a long turn after all. */
    private static final int MAX_RUNS = 3;
    /** More than fit in a heap. */
    private static final long TOKENS_PER_JOB = 1L << 26;

    private static final long TOKENS_RESERVED = 1L << 30;

    private final Bench bench;
    private final Batch batch;
    private final Outfitter outfitter;
    private final BooleanSupplier mayPutOff;
    private final int accessesPerTask;

    private final Queue<Task<?>> large = new ArrayDeque<>();
    private final List<Task<?>> inTheWay = new ArrayList<>();
    private final Queue<Task<?>> resumed = new ArrayDeque<>();
    /** It does the first large task. */
    private @Nullable Run run;

    private int runs;
    private Branch.@Nullable Footing footing;
    private long turnBeganAt;
    private long lastToken;
    private long lastReserved;

    Foreman(Bench bench, Outfitter outfitter, BooleanSupplier mayPutOff, int accessesPerTask) {
        this.bench = bench;
        this.outfitter = outfitter;
        this.mayPutOff = mayPutOff;
        this.accessesPerTask = accessesPerTask;
        batch = bench.parts().batch();
    }

    /** Does the work, which has at least so many rows, in this turn or a later one, and hands on its result. */
    <T> void submit(int rows, Function<Bench, T> work, Consumer<T> then) {
        if (isSureToBeLarge(rows)) {
            large.add(new Task<>(work, then));
        } else {
            attempt(new Task<>(work, then));
        }
    }

    /** Does the work now, or returns null and leaves it undone. */
    <T> @Nullable T tryNow(int rows, Function<Bench, T> work) {
        if (isSureToBeLarge(rows)) {
            return null;
        }
        try {
            return restricted(() -> work.apply(bench));
        } catch (Batch.Overstep _) {
            return null;
        }
    }

    /** Whether this turn may take on another task. */
    boolean hasTime() {
        return batch.accesses() - turnBeganAt <= accessesPerTask;
    }

    boolean isDue() {
        return !resumed.isEmpty();
    }

    boolean isIdle() {
        return large.isEmpty() && resumed.isEmpty();
    }

    void finished(Job job) {
        if (run != null && run.equals(job)) {
            run.isFinished = true;
        }
    }

    void beginTurn() {
        if (run != null && run.isFinished) {
            collect(run);
        }
        turnBeganAt = batch.accesses();
        while (!resumed.isEmpty() && hasTime()) {
            attempt(resumed.remove());
        }
    }

    /** To be called once the turn is committed. Returns the job that is to start, if any. */
    @Nullable
    Job endTurn() {
        if (run != null || large.isEmpty()) {
            return null;
        }
        if (lastReserved - lastToken < TOKENS_PER_JOB) {
            lastToken = bench.exchange().reserveTokens(TOKENS_RESERVED);
            lastReserved = lastToken + TOKENS_RESERVED;
        }
        runs++;
        run = new Run(large.element(), batch.branch(), outfitter.freeze(), lastToken);
        return run;
    }

    /** Each row is read and written. */
    private boolean isSureToBeLarge(int rows) {
        return 2 * rows > accessesPerTask && mayPutOff.getAsBoolean();
    }

    private void attempt(Task<?> task) {
        Runnable then;
        try {
            then = restricted(() -> task.on(bench));
        } catch (Batch.Overstep e) {
            (e.isTooLarge() ? large : inTheWay).add(task);
            return;
        }
        then.run();
    }

    private <T> T restricted(Supplier<T> work) {
        if (!mayPutOff.getAsBoolean()) {
            return work.get();
        }
        bench.parts().rows().save();
        try {
            return batch.restrict(accessesPerTask, footing, () -> {
                T result = work.get();
                bench.parts().rows().save();
                return result;
            });
        } catch (Batch.Overstep e) {
            bench.forget();
            throw e;
        }
    }

    private void collect(Run done) {
        run = null;
        lastToken = done.lastToken;
        bench.parts().rows().save();
        boolean isMerged = batch.merge(done.branch);
        if (!isMerged && runs < MAX_RUNS) {
            footing = done.branch.footing();
            return;
        }
        Task<?> task = large.remove();
        runs = 0;
        footing = null;
        resumed.addAll(inTheWay);
        inTheWay.clear();
        if (isMerged) {
            bench.forget();
            bench.admission().forget();
        }
        (isMerged ? requireNonNull(done.then) : task.on(bench)).run();
    }

    private static final class Run implements Job {
        private final Task<?> task;
        private final Branch branch;
        private final Function<Batch, Bench> benchOn;
        private long lastToken;
        private @Nullable Runnable then;
        private boolean isFinished;

        Run(Task<?> task, Branch branch, Function<Batch, Bench> benchOn, long lastToken) {
            this.task = task;
            this.branch = branch;
            this.benchOn = benchOn;
            this.lastToken = lastToken;
        }

        @Override
        public void run() {
            try (branch) {
                Bench aside = benchOn.apply(branch.batch());
                aside.exchange().drawAfter(lastToken);
                then = task.on(aside);
                aside.parts().rows().save();
                lastToken = aside.exchange().reserveTokens(0);
            }
        }
    }
}
