package org.crosswalk.host.http;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.host.driver.Instance;
import org.crosswalk.host.driver.Keeper;
import org.crosswalk.host.driver.UnavailableException;
import org.crosswalk.model.network.Peer;

/** {@code GET /v1/changes}: decides where a client's stream starts. */
record ChangesEndpoint(Peer peer, Keeper keeper) implements ApiRoute.Endpoint {
    private static final Pattern EVENT_ID = Pattern.compile("[0-9a-f]{1,16}-([0-9]{1,18})");

    @Override
    public CompletableFuture<Reply> answer(Request request) {
        request.allowParameters("table");
        String names = request.parameter("table");
        Set<String> tables = names == null
                ? peer.tables().keySet()
                : Stream.of(names.split(",", -1))
                        .map(name -> JsonRowReader.table(peer, name).name())
                        .collect(Collectors.toSet());
        Instance instance = Readiness.instance(keeper);
        UnavailableException failure = keeper.failure();
        if (failure != null) {
            throw failure;
        }
        if (request.isHead()) {
            return CompletableFuture.completedFuture(Reply.Stream.empty(ChangeStream.TYPE));
        }
        String lastId = request.headers().get("Last-Event-ID", "");
        if (lastId.isEmpty()) {
            return CompletableFuture.completedFuture(
                    ChangeStream.reply(request, instance, instance.steps().last(), tables));
        }
        Matcher id = EVENT_ID.matcher(lastId);
        long after = id.matches() ? Long.parseLong(id.group(1)) : -1;
        if (after < 0 || !lastId.equals(ChangeStream.eventId(instance, after))) {
            throw gone();
        }
        return instance.read(engine -> after == engine.lastStep()
                        || (after < engine.lastStep() && engine.steps(after, 1).isPresent()))
                .thenApply(kept -> kept ? ChangeStream.reply(request, instance, after, tables) : gone().reply());
    }

    private static ApiError gone() {
        return new ApiError(410, "gone", "that event is not kept; open a new stream, and then query the tables");
    }
}
