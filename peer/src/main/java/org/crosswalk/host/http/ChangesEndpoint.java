package org.crosswalk.host.http;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.host.driver.Instance;
import org.crosswalk.host.driver.Keeper;
import org.crosswalk.host.driver.UnavailableException;
import org.crosswalk.host.sql.SqlTables;
import org.crosswalk.model.network.Peer;

/** {@code GET /v1/changes}: decides where a client's stream starts. */
record ChangesEndpoint(Peer peer, Keeper keeper, Searches searches, Workers keyReader, StreamBudget budget)
        implements ApiRoute.Endpoint {
    private static final Pattern EVENT_ID = Pattern.compile("[0-9a-f]{1,16}-([0-9]{1,18})");

    ChangesEndpoint(Peer peer, Keeper keeper, Searches searches) {
        this(
                peer,
                keeper,
                searches,
                new Workers("stream-keys", 1),
                new StreamBudget(Runtime.getRuntime().maxMemory() / 8));
    }

    @Override
    public CompletableFuture<Reply> answer(Request request) {
        request.allowParameters("table", "births");
        String names = request.parameter("table");
        Set<String> tables = names == null
                ? peer.tables().keySet()
                : Stream.of(names.split(",", -1))
                        .map(name -> request.readableTable(peer, name).name())
                        .collect(Collectors.toSet());
        Instance instance = Readiness.instance(keeper);
        UnavailableException failure = keeper.failure();
        if (failure != null) {
            throw failure;
        }
        if (request.isHead()) {
            return instance.read(Engine::lastStep)
                    .thenApply(last -> new Reply.Stream(
                            ChangeStream.TYPE,
                            Map.of("Last-Event-ID", ChangeStream.eventId(instance, last)),
                            Reply.Stream::end));
        }
        ChangeFilter filter =
                new ChangeFilter(tables, request.rights(), "true".equals(request.parameter("births")), budget);
        return CompletableFuture.completedFuture(filter)
                .thenAccept(ChangeFilter::requireRoom)
                .thenCompose(_ -> start(request, instance, filter))
                .<Reply>thenApply(after -> {
                    filter.requireRoom();
                    return ChangeStream.reply(request, instance, after, filter).whenClosed(filter::close);
                })
                .whenComplete((_, problem) -> {
                    if (problem != null) {
                        filter.close();
                    }
                });
    }

    /** The step after which the stream begins, once its filter is ready for that. */
    private CompletableFuture<Long> start(Request request, Instance instance, ChangeFilter filter) {
        String lastId = request.headers().get("Last-Event-ID", "");
        if (lastId.isEmpty()) {
            long now = instance.steps().last();
            return prepare(filter, instance).thenApply(_ -> now);
        }
        Matcher id = EVENT_ID.matcher(lastId);
        long after = id.matches() ? Long.parseLong(id.group(1)) : -1;
        if (after < 0 || !lastId.equals(ChangeStream.eventId(instance, after))) {
            throw gone();
        }
        return prepare(filter, instance)
                .thenCompose(_ -> instance.read(engine -> after == engine.lastStep()
                        || (after < engine.lastStep() && engine.steps(after, 1).isPresent())))
                .thenCompose(kept -> kept && filter.needsKeys()
                        ? searches.run(request, engine -> new EarlierKeys(engine, peer.name(), filter, after))
                        : CompletableFuture.completedFuture(kept))
                .thenApply(kept -> {
                    if (!kept) {
                        throw gone();
                    }
                    return after;
                });
    }

    private CompletableFuture<ChangeFilter> prepare(ChangeFilter filter, Instance instance) {
        return filter.needsKeys()
                ? keyReader.run(() -> SqlTables.retrying(() -> filter.readKeys(instance.tables())))
                : CompletableFuture.completedFuture(filter);
    }

    private static ApiError gone() {
        return new ApiError(410, "gone", "that event is not kept; open a new stream, and then query the tables");
    }
}
