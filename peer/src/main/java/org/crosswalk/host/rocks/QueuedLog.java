package org.crosswalk.host.rocks;

import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The way into the {@link BatchLog}. Batches wait here, so that compressing and writing them falls to the thread that syncs. One thread at
 * a time adds, and any may sync meanwhile.
 */
final class QueuedLog implements AutoCloseable {
    /** A writer that gets so far ahead of the log writes it itself, and so waits for the disk. */
    private static final int MOST_QUEUED_BYTES = BatchLog.SEGMENT_BYTES;

    private interface Work {
        void run() throws IOException;
    }

    private final BatchLog log;
    private final LongSupplier lastFlushed;
    private final Queue<byte[]> queued = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private long nextNumber;

    /** After a failure the log may lack a batch, and the system may have dropped what it could not write. No later sync proves anything. */
    private @Nullable Throwable failure;

    QueuedLog(BatchLog log, LongSupplier lastFlushed) {
        this.log = log;
        this.lastFlushed = lastFlushed;
        nextNumber = log.nextNumber();
    }

    long nextNumber() {
        return nextNumber;
    }

    /** Takes the {@link PackedBatch} with the next number. */
    void add(byte[] packed) throws IOException {
        nextNumber++;
        queued.add(packed);
        if (queuedBytes.addAndGet(packed.length) >= MOST_QUEUED_BYTES) {
            writeAnd(() -> {});
        }
    }

    void sync() throws IOException {
        writeAnd(log::sync);
    }

    void syncWithSpare() throws IOException {
        writeAnd(log::syncWithSpare);
    }

    private synchronized void writeAnd(Work then) throws IOException {
        if (failure != null) {
            throw new IOException(failure.getMessage(), failure);
        }
        try {
            // Only those that are there now, or a busy writer could keep a sync waiting.
            for (int left = queued.size(); left > 0; left--) {
                byte[] packed = queued.remove();
                log.append(LoggedBatch.of(packed));
                queuedBytes.addAndGet(-packed.length);
                if (log.isSegmentFull()) {
                    log.roll(lastFlushed.getAsLong());
                }
            }
            then.run();
        } catch (IOException | RuntimeException | Error e) {
            failure = e;
            throw e;
        }
    }

    @Override
    public synchronized void close() throws IOException {
        try {
            writeAnd(() -> {});
        } catch (IOException | StoreException _) {
            // Nothing rests on batches that were never synced, and the store of a full disk has to close too.
        } finally {
            log.close();
        }
    }
}
