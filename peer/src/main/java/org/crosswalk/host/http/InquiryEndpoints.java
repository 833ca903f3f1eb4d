package org.crosswalk.host.http;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.crosswalk.model.api.TransactionId;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.rights.Rights;

/** The endpoints with which a client follows a transaction forwards, or a value backwards, from peer to peer. */
record InquiryEndpoints(Network network, String peer, Searches searches) {
    /** {@code GET /v1/receipt}. */
    CompletableFuture<Reply> receipt(Request request) {
        request.allowParameters("transaction", "with");
        TransactionId id = checked(request.requiredParameter("transaction"));
        List<TransactionId> carriers = Arrays.stream(
                        Objects.requireNonNullElse(request.parameter("with"), id.toString())
                                .split(",", -1))
                .map(this::checked)
                .toList();
        return searches.run(request, engine -> engine.receipt(id, carriers))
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
        return searches.run(request, engine -> engine.premises(id, mapping, witnesses))
                .thenApply(all -> request.rights() instanceof Rights rights ? Redaction.premises(all, rights) : all)
                .thenApply(premises -> Reply.json(200, out -> Explanations.premises(out, premises)));
    }

    private TransactionId checked(String text) {
        return TransactionId.parse(text).orElseThrow(() -> new TransactionId.UnknownException(text));
    }
}
