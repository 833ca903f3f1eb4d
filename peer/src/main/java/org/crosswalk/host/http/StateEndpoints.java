package org.crosswalk.host.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.host.driver.Instance;
import org.crosswalk.host.driver.Keeper;
import org.crosswalk.host.driver.UnavailableException;
import org.crosswalk.host.json.AttachmentReport;
import org.crosswalk.host.json.Json;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.Rights;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.ValueException;
import org.jspecify.annotations.Nullable;

/** The small endpoints that ask the engine about its state, or set it. */
record StateEndpoints(Peer peer, Keeper keeper, Searches searches) {
    private static final int LONG_TURN_SECONDS = 2;
    private static final int DEFAULT_PAGE = 1000;
    private static final int HOLDS_OF_A_TURN = 200;
    private static final int MAX_PAGE = 10_000;

    /** The same endpoint, except that it answers 503 while the peer recovers its data. */
    ApiRoute.Endpoint whenReady(ApiRoute.Endpoint endpoint) {
        return request -> {
            requireReady();
            return endpoint.answer(request);
        };
    }

    private void requireReady() {
        var _ = Readiness.instance(keeper);
    }

    /** During a long turn it answers as of the last one. So it does while the store is opened anew, as a recovery begins or ends. */
    CompletableFuture<Reply> status(Request request, @Nullable AttachmentReport attachment) {
        Instance instance = keeper.instance();
        return instance.read(engine -> Map.entry(engine.status(), Ages.of(engine)))
                .orTimeout(LONG_TURN_SECONDS, SECONDS)
                .handle((status, failure) -> {
                    UnavailableException problem = keeper.problem();
                    boolean hasFailed = failure != null && keeper.failure() != null;
                    return Reply.json(
                            200,
                            out -> ReportsInJson.status(
                                    out,
                                    failure == null ? status.getKey() : instance.lastStatus(),
                                    failure == null ? status.getValue() : null,
                                    hasFailed,
                                    failure != null,
                                    request.rights() == null,
                                    problem == null ? null : problem.getMessage(),
                                    request.rights() == null ? attachment : null));
                });
    }

    /** They are null during a long turn. Otherwise the instance's last status is then a whole one, with today's orphans. */
    CompletableFuture<Reply> withAges(Function<@Nullable Ages, Reply> answer) {
        return keeper.instance()
                .read(engine -> {
                    var _ = engine.status();
                    return Ages.of(engine);
                })
                .orTimeout(LONG_TURN_SECONDS, SECONDS)
                .handle((ages, _) -> answer.apply(ages));
    }

    /** For {@code apply}, which stamps an edition after it. */
    CompletableFuture<Reply> clock() {
        return keeper.instance()
                .read(Engine::clock)
                .thenApply(clock -> Reply.json(200, out -> {
                    out.writeStartObject();
                    out.writeStringField("clock", clock.toString());
                    out.writeEndObject();
                }));
    }

    /** It takes no turn of the engine, so it answers at once however busy the peer is. */
    CompletableFuture<Reply> health() {
        UnavailableException problem = keeper.problem();
        if (problem != null) {
            throw new ApiError(503, problem.code(), String.valueOf(problem.getMessage()));
        }
        if (Readiness.instance(keeper).tables().isOverdue()) {
            throw new ApiError(
                    503, "catching_up", "the copy of the tables is being made again; queries fail until then");
        }
        return CompletableFuture.completedFuture(flag("healthy", true));
    }

    static int limit(Request request) {
        String asked = request.parameter("limit");
        if (asked != null && !asked.matches("0*[1-9][0-9]{0,17}")) {
            throw ApiError.malformed("'limit' must be a positive whole number");
        }
        return asked == null ? DEFAULT_PAGE : (int) Math.min(MAX_PAGE, Long.parseLong(asked));
    }

    CompletableFuture<Reply> held(Request request) {
        request.allowParameters("limit", "after");
        String after = request.parameter("after");
        int limit = limit(request);
        CompletableFuture<List<Hold>> found = request.rights() instanceof Rights rights
                ? holdsOf(request, rights, after, limit + 1, new ArrayList<>())
                : Readiness.instance(keeper).read(engine -> page(engine, after, limit + 1));
        return found.thenApply(holds -> Reply.json(
                200,
                out -> ReportsInJson.held(out, holds.subList(0, Math.min(limit, holds.size())), holds.size() > limit)));
    }

    /** It looks at a few holds in a turn, until it has enough of hers. */
    private CompletableFuture<List<Hold>> holdsOf(
            Request request, Rights rights, @Nullable String after, int enough, List<Hold> found) {
        request.requireAwaited();
        return Readiness.instance(keeper)
                .read(engine -> {
                    List<Hold> page = page(engine, after, HOLDS_OF_A_TURN);
                    page.stream()
                            .filter(hold -> Redaction.isHers(hold, rights, engine))
                            .forEach(hold -> found.add(Redaction.hold(hold, true)));
                    return page;
                })
                .thenCompose(page -> found.size() >= enough || page.size() < HOLDS_OF_A_TURN
                        ? CompletableFuture.completedFuture(found)
                        : holdsOf(request, rights, page.getLast().cursor(), enough, found));
    }

    private static List<Hold> page(Engine engine, @Nullable String after, int limit) {
        try {
            return engine.held(after, limit);
        } catch (IllegalArgumentException _) {
            throw ApiError.malformed("'after' must be the 'next' of an earlier page");
        }
    }

    CompletableFuture<Reply> why(Request request) throws IOException {
        request.allowParameters("table", "key");
        Table table = request.readableTable(peer, request.requiredParameter("table"));
        List<Value> key = key(table, request.requiredParameter("key"));
        if (request.rights() instanceof Rights rights) {
            return searches.run(request, engine -> new RedactedWhy(engine, rights.of(table), key))
                    .thenApply(found -> Reply.json(200, out -> Explanations.why(out, found, rights)));
        }
        return Readiness.instance(keeper)
                .read(engine -> engine.why(table, key))
                .thenApply(explanation -> Reply.json(200, out -> Explanations.why(out, explanation)));
    }

    CompletableFuture<Reply> conflicts(Request request) throws IOException {
        request.allowParameters("table", "after");
        Table table = JsonRowReader.table(peer, request.requiredParameter("table"));
        String after = request.parameter("after");
        List<Value> key = after == null ? null : key(table, after);
        return Readiness.instance(keeper)
                .read(engine -> engine.conflicts(table, key))
                .thenApply(found -> Reply.json(200, out -> Explanations.conflicts(out, table, found)));
    }

    /** A held row may have a key that does not fit its columns. */
    static List<Value> key(Table table, String json) throws IOException {
        try (JsonParser in = Json.FACTORY.createParser(json)) {
            in.nextToken();
            List<Value> key = JsonRowReader.key(table, JsonRowReader.cells(in, table, Type::fitOrKeep));
            if (in.nextToken() != null) {
                throw ApiError.malformed("there is more after the key's closing brace");
            }
            return key;
        } catch (ValueException e) {
            throw ApiError.malformed(String.valueOf(e.getMessage()));
        }
    }

    CompletableFuture<Reply> offline(Request request) throws IOException {
        boolean offline = request.onlyField("offline", in -> {
            if (in.currentToken() == null || !in.currentToken().isBoolean()) {
                throw ApiError.malformed("'offline' must be true or false");
            }
            return in.getBooleanValue();
        });
        // A peer that is offline cannot finish recovering, so it may always come online.
        if (offline) {
            requireReady();
        }
        return keeper.instance().setOffline(offline).thenApply(_ -> flag("offline", offline));
    }

    private static Reply flag(String name, boolean value) {
        return Reply.json(200, out -> {
            out.writeStartObject();
            out.writeBooleanField(name, value);
            out.writeEndObject();
        });
    }
}
