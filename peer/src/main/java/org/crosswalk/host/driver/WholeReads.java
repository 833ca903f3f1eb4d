package org.crosswalk.host.driver;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.crosswalk.model.api.Parts;

/** Has reads of the tables wait while those have some parts of a commit without the rest. */
public final class WholeReads {
    private static final long LONGEST_WAIT_SECONDS = 30;

    private static final class OvertakenException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /** Done while the tables are whole. It is replaced before they get a first part. */
    private volatile CompletableFuture<Boolean> whole = CompletableFuture.completedFuture(true);

    private Parts published = Parts.NONE;

    /** Lets out the steps of a turn, after which the engine has these parts. Only the driver calls it. */
    void publish(Parts parts, Runnable steps) {
        if (!parts.equals(published) && parts.first().isSome() && whole.isDone()) {
            whole = new CompletableFuture<>();
        }
        published = parts;
        steps.run();
        if (!parts.isMoreToCome()) {
            whole.complete(true);
        }
    }

    /** The read must not block, and must run its argument before it answers. It is made again if a first part has come meanwhile. */
    public <T> CompletableFuture<T> run(boolean maySeeParts, Function<Runnable, CompletableFuture<T>> read) {
        if (maySeeParts) {
            return read.apply(() -> {});
        }
        CompletableFuture<Boolean> atStart = whole;
        Runnable check = () -> {
            if (!whole.equals(atStart)) {
                throw new OvertakenException();
            }
        };
        return atStart.copy()
                .completeOnTimeout(false, LONGEST_WAIT_SECONDS, SECONDS)
                .thenCompose(
                        isWhole -> isWhole
                                ? read.apply(check)
                                : CompletableFuture.failedFuture(
                                        new UnavailableException(
                                                "unavailable",
                                                "a very large commit has come only in part; if 'crosswalk attach' has stopped, start it again")))
                .exceptionallyCompose(problem -> Throwables.getRootCause(problem) instanceof OvertakenException
                        ? run(false, read)
                        : CompletableFuture.failedFuture(problem));
    }
}
