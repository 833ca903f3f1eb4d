package org.crosswalk.host.client;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.ProxyInputStream;

/** The body of an answer, whose reading fails if nothing comes for too long. Java's client limits only the wait for the head. */
final class TimedBody extends ProxyInputStream {
    private final String peer;
    private final Duration limit;
    private CompletableFuture<Boolean> isOverdue = CompletableFuture.completedFuture(false);

    TimedBody(InputStream body, String peer, Duration limit) {
        super(body);
        this.peer = peer;
        this.limit = limit;
    }

    @Override
    protected void beforeRead(int bytes) {
        isOverdue = new CompletableFuture<Boolean>().completeOnTimeout(true, limit.toNanos(), TimeUnit.NANOSECONDS);
        var _ = isOverdue.thenAccept(late -> {
            if (late) {
                IOUtils.closeQuietly(in);
            }
        });
    }

    /** A stream that is closed under its reader may seem to have ended. */
    @Override
    protected void afterRead(int bytes) throws IOException {
        isOverdue.complete(false);
        if (isOverdue.join()) {
            throw new IOException(peer + " has sent nothing more of its answer for " + limit.toSeconds() + " seconds");
        }
    }

    @Override
    protected void handleIOException(IOException failure) throws IOException {
        afterRead(0);
        throw failure;
    }
}
