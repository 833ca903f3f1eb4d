package org.crosswalk.sql;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.crosswalk.network.Peer;
import org.crosswalk.protocol.Step;
import org.jspecify.annotations.Nullable;

/** Lets a few requests read at once, and keeps one connection open between them. */
final class Readers {
    private static final int MAX_RUNNING = 4;

    final Checksums checksums;

    private final Semaphore turns = new Semaphore(MAX_RUNNING, true);
    private final AtomicReference<@Nullable Reader> idle = new AtomicReference<>();
    private final Path file;
    private final Peer peer;

    Readers(Path file, Peer peer) {
        this.file = file;
        this.peer = peer;
        checksums = new Checksums(file);
    }

    void run(List<String> statements, List<Step.Change> pending, long step, Deadline deadline, Results results)
            throws SQLException, IOException, InterruptedException {
        if (!turns.tryAcquire(deadline.remainingNs(), TimeUnit.NANOSECONDS)) {
            throw new QueryException(QueryException.Reason.UNAVAILABLE, "too many queries are running; try again");
        }
        Reader reader = idle.getAndSet(null);
        try {
            checksums.requireSound();
            reader = reader == null ? new Reader(file, peer) : reader;
            reader.run(statements, pending, step, deadline, results);
            reader = idle.getAndSet(reader);
        } finally {
            try {
                close(reader);
            } finally {
                turns.release();
            }
        }
    }

    /** Returns once no request is running, and lets none start until {@link #resume}. */
    void pause() throws InterruptedException {
        turns.acquire(MAX_RUNNING);
    }

    void resume() {
        turns.release(MAX_RUNNING);
    }

    void closeIdle() throws SQLException {
        close(idle.getAndSet(null));
    }

    private static void close(@Nullable Reader reader) throws SQLException {
        if (reader != null) {
            reader.close();
        }
    }
}
