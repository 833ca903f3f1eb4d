package org.crosswalk.host.http;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/** Lets so many work at once, and so many more wait, in their order. It blocks no thread. */
final class Queueing {
    private final int mostWaiting;
    private final Deque<CompletableFuture<Void>> waiting = new ArrayDeque<>();
    private int free;

    Queueing(int atOnce, int mostWaiting) {
        this.mostWaiting = mostWaiting;
        free = atOnce;
    }

    /** Whoever is let in must {@link #leave}. Throws if too many wait. */
    synchronized CompletableFuture<Void> enter() {
        if (free > 0) {
            free--;
            return CompletableFuture.completedFuture(null);
        } else if (waiting.size() >= mostWaiting) {
            throw new ApiError(
                    503,
                    "overloaded",
                    "over " + mostWaiting + " such reads wait already; try again when they are answered");
        }
        waiting.add(new CompletableFuture<>());
        return waiting.getLast();
    }

    /** The next goes on in another thread, so that a long line of quick ones does not nest. */
    synchronized void leave() {
        if (waiting.poll() instanceof CompletableFuture<Void> next) {
            var _ = next.completeAsync(() -> null);
        } else {
            free++;
        }
    }

    /** Goes to the end of the line, which always has room for that. */
    synchronized CompletableFuture<Void> giveWay() {
        leave();
        return enter();
    }
}
