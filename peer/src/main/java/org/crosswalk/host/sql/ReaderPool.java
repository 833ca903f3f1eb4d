package org.crosswalk.host.sql;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.crosswalk.model.network.Peer;
import org.jspecify.annotations.Nullable;

/**
 * Lets a few requests read at once, and keeps one connection open between them.
 *
 * <p>SQLite can empty its log only at a moment without readers, which never comes while slow requests overlap. So once
 * {@link #drain} is asked for, new requests run only until the earlier ones have ended. A quick one never notices, and a
 * slow one gives way and starts again.
 */
final class ReaderPool {
    interface Request {
        void run(Reader reader, Deadline deadline) throws SQLException, IOException;
    }

    private static final int MAX_RUNNING = 4;

    final Checksums checksums;

    private final Semaphore turns = new Semaphore(MAX_RUNNING, true);
    private final AtomicReference<@Nullable Reader> idle = new AtomicReference<>();
    private final Path file;
    private final Peer peer;

    /** The running requests that began before the drain, and are left to finish. */
    private int established;

    private @Nullable Reader holder;
    private boolean draining;
    private volatile boolean pausing;
    private volatile boolean isClosed;

    ReaderPool(Path file, Peer peer) {
        this.file = file;
        this.peer = peer;
        checksums = new Checksums(file);
    }

    /** Gives the request a snapshot that shows the given step or a later one. */
    void run(long step, Deadline deadline, Request request) throws SQLException, IOException, InterruptedException {
        if (!turns.tryAcquire(deadline.remainingNs(), TimeUnit.NANOSECONDS)) {
            throw new QueryException(QueryException.Reason.UNAVAILABLE, "too many queries are running; try again");
        }
        boolean isEstablished = establish();
        Reader reader = idle.getAndSet(null);
        try {
            if (isClosed) {
                throw QueryException.closed();
            }
            reader = reader == null ? new Reader(file, checksums, peer) : reader;
            reader.begin(step, () -> isClosed || (!isEstablished && pausing));
            request.run(reader, deadline);
            reader.end();
            reader = idle.getAndSet(reader);
        } catch (QueryException e) {
            throw isClosed && e.reason() == QueryException.Reason.GAVE_WAY ? QueryException.closed() : e;
        } finally {
            try {
                close(reader);
            } finally {
                leave(isEstablished);
            }
        }
    }

    private synchronized boolean establish() {
        established += draining ? 0 : 1;
        return !draining;
    }

    private synchronized void leave(boolean wasEstablished) {
        established -= wasEstablished ? 1 : 0;
        turns.release();
    }

    /** Starts or goes on with a drain, and says whether a {@link #pause} would now be short. */
    synchronized boolean drain() {
        draining = true;
        return established == 0;
    }

    synchronized void endDrain() {
        draining = false;
    }

    /** Returns once no request is running, and lets none start until {@link #resume}. */
    void pause() throws InterruptedException {
        pausing = true;
        try {
            turns.acquire(MAX_RUNNING);
        } finally {
            pausing = false;
        }
        endDrain();
    }

    void resume() {
        turns.release(MAX_RUNNING);
    }

    /** Breaks off the running requests, waits until they have ended, and refuses all later ones. */
    void refuseAll() {
        isClosed = true;
        turns.acquireUninterruptibly(MAX_RUNNING);
        resume();
    }

    /** SQLite deletes the index of its log with the last connection, and a full disk has no room for a new one. */
    void holdOpen() {
        try {
            holder = holder == null ? new Reader(file, checksums, peer) : holder;
        } catch (SQLException _) {
            // The queries will say why.
        }
    }

    void closeIdle() throws SQLException {
        Reader held = holder;
        holder = null;
        close(held);
        close(idle.getAndSet(null));
    }

    private static void close(@Nullable Reader reader) throws SQLException {
        if (reader != null) {
            reader.close();
        }
    }
}
