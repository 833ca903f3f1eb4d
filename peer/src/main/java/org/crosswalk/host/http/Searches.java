package org.crosswalk.host.http;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.host.driver.Keeper;
import org.crosswalk.host.driver.UnavailableException;
import org.crosswalk.model.api.Search;
import org.jspecify.annotations.Nullable;

/** Runs the reads that may go through very many rows. They take turns, so however many there are, a turn of the engine has one slice of one. */
final class Searches {
    /** What a row costs depends on the joins behind it, so a slice is bounded by time. */
    private static final long SLICE_NS = 10_000_000;

    private static final int MOST_WAITING = 1_000;

    private final String peer;
    private final Keeper keeper;
    private final Queueing line = new Queueing(1, MOST_WAITING);

    Searches(String peer, Keeper keeper) {
        this.peer = peer;
        this.keeper = keeper;
    }

    <T> CompletableFuture<T> run(Request request, Function<Engine, Search<T>> begin) {
        Running<T> search = new Running<>(request, begin);
        var _ = line.enter().thenRun(search::slice);
        return search.answer;
    }

    private final class Running<T> {
        final CompletableFuture<T> answer = new CompletableFuture<>();

        private final Request request;
        private final Function<Engine, Search<T>> begin;
        private @Nullable Begun<T> begun;

        Running(Request request, Function<Engine, Search<T>> begin) {
            this.request = request;
            this.begin = begin;
        }

        void slice() {
            var _ = CompletableFuture.completedFuture(request)
                    .thenAccept(Request::requireAwaited)
                    .thenCompose(_ -> Readiness.instance(keeper).read(this::advance))
                    .whenComplete((result, problem) -> {
                        if (problem == null && result.isEmpty()) {
                            var _ = line.giveWay().thenRun(this::slice);
                            return;
                        }
                        line.leave();
                        var _ = problem == null ? answer.complete(result.get()) : answer.completeExceptionally(problem);
                    });
        }

        private Optional<T> advance(Engine engine) {
            if (begun == null) {
                begun = new Begun<>(begin.apply(engine), engine, engine.stepSeries());
            } else if (!engine.equals(begun.engine) || engine.stepSeries() != begun.series) {
                throw new UnavailableException("unavailable", peer + " has started anew meanwhile");
            }
            for (long startNs = System.nanoTime(); System.nanoTime() - startNs < SLICE_NS; ) {
                if (!begun.search.advance()) {
                    return Optional.of(begun.search.result());
                }
            }
            return Optional.empty();
        }
    }

    /** A search is good only for the engine and the life that began it. */
    private record Begun<T>(Search<T> search, Engine engine, long series) {}
}
