package org.crosswalk.lab.week;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs jobs that mostly wait for peers. */
public final class Parallel {
    public interface Job {
        void run() throws IOException, InterruptedException;
    }

    private final List<Job> jobs = new ArrayList<>();

    public void add(Job job) {
        jobs.add(job);
    }

    /** Runs so many at a time, and gives up on the rest when one fails. */
    public void run(int atOnce) throws IOException, InterruptedException {
        ExecutorService threads =
                Executors.newFixedThreadPool(atOnce, Thread.ofVirtual().factory());
        try {
            CompletionService<Job> finished = new ExecutorCompletionService<>(threads);
            for (Job job : jobs) {
                var _ = finished.submit(() -> {
                    job.run();
                    return job;
                });
            }
            for (int left = jobs.size(); left > 0; left--) {
                await(finished.take());
            }
        } finally {
            threads.shutdownNow();
        }
    }

    static <T> T await(Future<T> result) throws IOException, InterruptedException {
        try {
            return result.get();
        } catch (ExecutionException problem) {
            throw new IOException(problem.getMessage(), problem);
        }
    }
}
