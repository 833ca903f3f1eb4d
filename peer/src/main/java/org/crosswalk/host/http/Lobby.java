package org.crosswalk.host.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.function.Function.identity;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.crosswalk.host.sql.QueryException;

/** Hands requests to their endpoints, and lets them wait while a change of definition replaces those. */
final class Lobby {
    private static final int PATIENCE_SECONDS = 30;

    @SuppressWarnings("UndefinedEquals") // Each stands for one request.
    private final Map<CompletableFuture<Void>, ApiRoute> waiting = new LinkedHashMap<>();

    private Router router;
    private boolean isClosed;
    private boolean admitsQueries;
    private int unanswered;

    Lobby(Router router) {
        this.router = router;
    }

    synchronized Router router() {
        return router;
    }

    /** The route may be an earlier router's, if the request's body took a while. */
    CompletableFuture<? extends Reply> answer(ApiRoute route, Request request, ScheduledExecutorService loop) {
        ApiRoute current;
        synchronized (this) {
            if (!admits(route)) {
                return reopening(route, loop).thenComposeAsync(_ -> answer(route, request, loop), loop);
            }
            current = router.successorOf(route);
            unanswered++;
        }
        CompletableFuture<? extends Reply> reply;
        try {
            reply = current.endpoint().answer(request);
        } catch (IOException | RuntimeException e) {
            reply = CompletableFuture.failedFuture(e);
        }
        return reply.<Reply>thenApply(identity())
                .whenComplete((_, _) -> answered())
                .exceptionallyCompose(problem -> mayAskSuccessor(current, problem)
                        ? completedFuture(true)
                                .thenComposeAsync(
                                        _ -> answer(route, request, loop).thenApply(identity()), loop)
                        : CompletableFuture.failedFuture(problem));
    }

    /** A read that has outlasted the wait for it is broken off when the tables close, and begins again on the next ones. */
    private synchronized boolean mayAskSuccessor(ApiRoute asked, Throwable problem) {
        return Throwables.getRootCause(problem) instanceof QueryException read
                && read.reason() == QueryException.Reason.CLOSED
                && (!admits(asked) || !router.successorOf(asked).equals(asked));
    }

    /** Returns once the requests that were let in are answered, or the time is up. */
    synchronized void close(Duration limit) throws InterruptedException {
        isClosed = true;
        admitsQueries = false;
        long deadlineNs = System.nanoTime() + limit.toNanos();
        while (unanswered > 0 && deadlineNs - System.nanoTime() > 0) {
            NANOSECONDS.timedWait(this, deadlineNs - System.nanoTime());
        }
    }

    synchronized void open(Router next) {
        router = next;
        isClosed = false;
        letIn();
    }

    /** While it is closed. The old endpoint answers them. */
    synchronized void admitQueries() {
        admitsQueries = true;
        letIn();
    }

    private boolean admits(ApiRoute route) {
        return !isClosed || (admitsQueries && route.path().equals("/v1/query"));
    }

    private void letIn() {
        List.copyOf(Maps.filterValues(waiting, this::admits).keySet()).forEach(turn -> turn.complete(null));
    }

    private CompletableFuture<Void> reopening(ApiRoute route, ScheduledExecutorService loop) {
        CompletableFuture<Void> turn = new CompletableFuture<>();
        waiting.put(turn, route);
        Future<?> limit = loop.schedule(
                () -> turn.completeExceptionally(new ApiError(
                        503, "unavailable", "the peer is checking its rows against a new definition; nothing changed")),
                PATIENCE_SECONDS,
                SECONDS);
        return turn.whenComplete((_, _) -> leave(turn, limit));
    }

    private synchronized void leave(CompletableFuture<Void> turn, Future<?> limit) {
        waiting.remove(turn);
        limit.cancel(false);
    }

    private synchronized void answered() {
        unanswered--;
        notifyAll();
    }
}
