package org.crosswalk.host.driver;

import com.google.common.base.Throwables;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.crosswalk.core.boundary.Coroutine;

/** Java has no public continuations, so a thread keeps the stack. It and its caller take turns. */
public final class ThreadCoroutine implements Coroutine {
    private final Semaphore mayRun = new Semaphore(0);
    private final Semaphore hasStopped = new Semaphore(0);
    private final FutureTask<?> task;
    private final Thread thread;

    public ThreadCoroutine(Runnable code) {
        task = new FutureTask<>(code, null);
        thread = Thread.ofPlatform().name("large work").daemon().unstarted(() -> {
            task.run();
            hasStopped.release();
        });
    }

    @Override
    public boolean resume() {
        if (thread.getState() == Thread.State.NEW) {
            thread.start();
        } else {
            mayRun.release();
        }
        acquire(hasStopped);
        if (task.state() == Future.State.FAILED) {
            Throwables.throwIfUnchecked(task.exceptionNow());
            throw new IllegalStateException(task.exceptionNow());
        }
        return task.isDone();
    }

    @Override
    public void pause() {
        hasStopped.release();
        acquire(mayRun);
    }

    @Override
    public void cancel() {
        thread.interrupt();
    }

    private void acquire(Semaphore turn) {
        try {
            turn.acquire();
        } catch (InterruptedException e) {
            // If it was the caller's wait, the code must not run on alone.
            thread.interrupt();
            Thread.currentThread().interrupt();
            throw new CancellationException("interrupted");
        }
    }
}
