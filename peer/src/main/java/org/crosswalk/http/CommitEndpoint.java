package org.crosswalk.http;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.crosswalk.driver.Keeper;
import org.crosswalk.network.Peer;
import org.crosswalk.protocol.Outcome;

/** {@code POST /v1/transactions}. */
final class CommitEndpoint implements Route.Endpoint {
    /** Reading this much takes about a millisecond, which the event loop can spare. */
    private static final int SMALL_BYTES = 64 << 10;

    private final Peer peer;
    private final Keeper keeper;
    private final Workers readers = new Workers("json", 1);

    CommitEndpoint(Peer peer, Keeper keeper) {
        this.peer = peer;
        this.keeper = keeper;
    }

    @Override
    public CompletableFuture<Reply> answer(Request request) throws IOException {
        return request.body().length <= SMALL_BYTES
                ? commit(Transaction.read(request.body(), peer))
                : readers.run(() -> Transaction.read(request.body(), peer)).thenCompose(this::commit);
    }

    private CompletableFuture<Reply> commit(Transaction transaction) {
        long startNs = System.nanoTime();
        int edits = transaction.edits().size();
        return keeper.submit(transaction.id(), transaction.edits()).thenApply(outcome -> switch (outcome) {
            case Outcome.Refused refused -> new ApiError(409, refused.code(), refused.message()).reply();
            case Outcome.Unavailable later -> new ApiError(503, later.code(), later.message()).reply();
            case Outcome.Committed committed -> {
                keeper.meters().commits.addSince(startNs);
                keeper.meters().committedEdits.add(edits);
                yield Reply.json(200, out -> {
                    out.writeStartObject();
                    out.writeStringField("transaction", committed.transaction());
                    out.writeStringField("stamp", committed.stamp());
                    out.writeEndObject();
                });
            }
        });
    }
}
