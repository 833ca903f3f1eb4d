package org.crosswalk.host.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.host.driver.Keeper;
import org.crosswalk.host.driver.UnavailableException;
import org.crosswalk.model.api.Search;
import org.crosswalk.model.api.TransactionId;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.rights.Rights;

/** The endpoints with which a client follows a transaction forwards, or a value backwards, from peer to peer. */
record InquiryEndpoints(Network network, String peer, Keeper keeper) {
    /** What a row costs depends on the joins behind it, so a turn is bounded by time. */
    private static final long TURN_NS = 10_000_000;

    /** A search is good only for the engine and the life that began it. */
    private record Begun<T>(Search<T> search, Engine engine, long series) {}

    /** {@code GET /v1/receipt}. */
    CompletableFuture<Reply> receipt(Request request) {
        request.allowParameters("transaction", "with");
        TransactionId id = checked(request.requiredParameter("transaction"));
        List<TransactionId> carriers = Arrays.stream(
                        Objects.requireNonNullElse(request.parameter("with"), id.toString())
                                .split(",", -1))
                .map(this::checked)
                .toList();
        return search(engine -> engine.receipt(id, carriers))
                .thenApply(found -> found.orElseThrow(
                        () -> new ApiError(404, "not_found", peer + " has committed no transaction " + id)))
                .thenApply(receipt ->
                        Reply.json(200, out -> ReportsInJson.receipt(out, id.toString(), receipt, request.rights())));
    }

    /** {@code GET /v1/premises}. */
    CompletableFuture<Reply> premises(Request request) {
        request.allowParameters("transaction", "mapping", "witness");
        TransactionId id = checked(request.requiredParameter("transaction"));
        String name = request.requiredParameter("mapping");
        List<List<Long>> witnesses = Witnesses.read(request.requiredParameter("witness"));
        Mapping mapping = network.mappingsOf(peer).stream()
                .filter(known -> known.name().equals(name) && known.source().equals(peer))
                .findFirst()
                .orElseThrow(() -> ApiError.malformed("no mapping '" + name + "' reads " + peer));
        return search(engine -> engine.premises(id, mapping, witnesses))
                .thenApply(all -> request.rights() instanceof Rights rights ? Redaction.premises(all, rights) : all)
                .thenApply(premises -> Reply.json(200, out -> Explanations.premises(out, premises)));
    }

    private TransactionId checked(String text) {
        return TransactionId.parse(text)
                .filter(id -> network.peers().containsKey(id.origin()))
                .orElseThrow(() -> ApiError.malformed("'" + text + "' is not the id of a transaction of this network"));
    }

    <T> CompletableFuture<T> search(Function<Engine, Search<T>> begin) {
        return Readiness.instance(keeper)
                .read(engine -> new Begun<>(begin.apply(engine), engine, engine.stepSeries()))
                .thenCompose(this::finish);
    }

    private <T> CompletableFuture<T> finish(Begun<T> begun) {
        return Readiness.instance(keeper)
                .read(engine -> advance(begun, engine))
                .thenCompose(result -> result.isPresent() ? completedFuture(result.get()) : finish(begun));
    }

    private <T> Optional<T> advance(Begun<T> begun, Engine engine) {
        if (!engine.equals(begun.engine) || engine.stepSeries() != begun.series) {
            throw new UnavailableException("unavailable", peer + " has started anew meanwhile");
        }
        for (long startNs = System.nanoTime(); System.nanoTime() - startNs < TURN_NS; ) {
            if (!begun.search.advance()) {
                return Optional.of(begun.search.result());
            }
        }
        return Optional.empty();
    }
}
