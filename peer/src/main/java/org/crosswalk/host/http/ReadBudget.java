package org.crosswalk.host.http;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** One person's share of the reads that a peer runs. An export counts until she has taken it. */
final class ReadBudget {
    /** Fewer than there are threads for queries. */
    private static final int AT_ONCE = 3;

    private static final int MOST_WAITING = 100;

    private final Queueing line = new Queueing(AT_ONCE, MOST_WAITING);

    CompletableFuture<Reply> answer(ApiRoute.Endpoint endpoint, Request request) {
        return line.enter()
                .thenCompose(_ -> begin(endpoint, request))
                .whenComplete((reply, _) -> {
                    if (!isExport(reply)) {
                        line.leave();
                    }
                })
                .thenApply(reply -> isExport(reply) ? ((Reply.Stream) reply).whenClosed(line::leave) : reply);
    }

    private static CompletableFuture<Reply> begin(ApiRoute.Endpoint endpoint, Request request) {
        request.requireAwaited();
        try {
            return endpoint.answer(request).thenApply(reply -> reply);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private static boolean isExport(Reply reply) {
        return reply instanceof Reply.Stream stream && !stream.contentType().equals(ChangeStream.TYPE);
    }
}
