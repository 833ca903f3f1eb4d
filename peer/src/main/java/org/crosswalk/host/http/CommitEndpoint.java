package org.crosswalk.host.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.crosswalk.host.driver.Keeper;
import org.crosswalk.host.json.Json;
import org.crosswalk.host.json.MalformedException;
import org.crosswalk.host.json.ValueJson;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.ForbiddenException;
import org.crosswalk.model.rights.Rights;
import org.crosswalk.model.value.Value;

/** {@code POST /v1/transactions}, and {@code POST /v1/attachment/transactions}. */
final class CommitEndpoint implements ApiRoute.Endpoint {
    /** Reading this much takes about a millisecond, which the event loop can spare. */
    private static final int SMALL_BYTES = 64 << 10;

    private static final int MAX_IN_A_RUN = 100;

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
                ? commit(read(request), request)
                : readers.run(() -> read(request)).thenCompose(transaction -> commit(transaction, request));
    }

    /** Commits a list of transactions in its order, up to the first that is refused. They can share a sync. */
    CompletableFuture<Reply> answerRun(Request request) {
        return readers.run(() -> readRun(request.body())).thenCompose(run -> {
            List<CompletableFuture<Outcome>> outcomes =
                    run.stream().map(this::counted).toList();
            return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
                    .handle((_, _) -> Reply.json(200, out -> {
                        out.writeStartObject();
                        out.writeArrayFieldStart("transactions");
                        for (CompletableFuture<Outcome> outcome : outcomes) {
                            if (outcome.isCompletedExceptionally()
                                    || !(outcome.join() instanceof Outcome.Committed committed)) {
                                break;
                            }
                            out.writeString(committed.transaction());
                        }
                        out.writeEndArray();
                        out.writeEndObject();
                    }));
        });
    }

    private List<CommitBody> readRun(byte[] body) throws IOException {
        List<CommitBody> run = new ArrayList<>();
        List<String> ids = new ArrayList<>();
        try (JsonParser in = Json.FACTORY.createParser(body)) {
            if (in.nextToken() != JsonToken.START_ARRAY) {
                throw new MalformedException("the body must be a JSON array of transactions");
            }
            while (in.nextToken() != JsonToken.END_ARRAY) {
                if (run.size() == MAX_IN_A_RUN) {
                    throw ApiError.tooLarge("a request may have up to " + MAX_IN_A_RUN + " transactions");
                }
                run.add(CommitBody.read(in, peer, List.copyOf(ids)));
                if (!(run.getLast().id() instanceof String id) || ids.contains(id)) {
                    throw new MalformedException("each transaction needs an 'id' of its own");
                }
                ids.add(id);
            }
            if (in.nextToken() != null) {
                throw new MalformedException("there is more after the closing bracket");
            }
        }
        return run;
    }

    private CommitBody read(Request request) throws IOException {
        CommitBody body = CommitBody.read(request.body(), peer);
        return request.rights() instanceof Rights rights ? body.by(rights) : body;
    }

    private CompletableFuture<Outcome> counted(CommitBody transaction) {
        long startNs = System.nanoTime();
        long edits = transaction.edits().stream()
                .filter(edit ->
                        !(edit instanceof Edit.Author || edit instanceof Edit.Reason || edit instanceof Edit.Terms))
                .count();
        return outcome(transaction).thenApply(outcome -> {
            if (outcome instanceof Outcome.Committed) {
                keeper.meters().commits.addSince(startNs);
                keeper.meters().committedEdits.add(edits);
            }
            return outcome;
        });
    }

    private CompletableFuture<Reply> commit(CommitBody transaction, Request request) {

        return counted(transaction).thenApply(outcome -> switch (request.rights() instanceof Rights rights
                        && !new OwnWords(peer, transaction.edits()).cover(outcome)
                ? Redaction.outcome(outcome, rights)
                : outcome) {
            case Outcome.Refused refused
            when refused.code().equals(ForbiddenException.CODE) ->
                new ApiError(403, refused.code(), refused.message()).reply();
            case Outcome.Refused refused
            when refused.code().equals(Outcome.Refused.TOO_LARGE) ->
                ApiError.tooLarge(refused.message()).reply();
            case Outcome.Refused refused -> new ApiError(409, refused.code(), refused.message()).reply(refused.edits());
            case Outcome.Unavailable later -> new ApiError(503, later.code(), later.message()).reply();
            case Outcome.Committed committed ->
                Reply.json(200, out -> {
                    out.writeStartObject();
                    out.writeStringField("transaction", committed.transaction());
                    out.writeStringField("stamp", committed.stamp());
                    if (!committed.generated().isEmpty()) {
                        writeGenerated(out, committed.generated(), transaction.edits());
                    }
                    out.writeEndObject();
                });
        });
    }

    private CompletableFuture<Outcome> outcome(CommitBody transaction) {
        ApiError refusal = transaction.refusal();
        return refusal == null
                ? keeper.submit(transaction.id(), withArrival(transaction.edits()))
                : Readiness.instance(keeper)
                        .read(engine -> engine.answerTo(transaction.id(), transaction.edits()))
                        .thenApply(earlier -> earlier.orElseThrow(() -> refusal));
    }

    /** The engine reads no clock, so a request that may need the time brings it along. */
    private static List<Edit> withArrival(List<Edit> edits) {
        boolean needsTime = edits.stream()
                .anyMatch(edit -> edit instanceof Edit.OfRow ofRow
                        && ofRow.table().generators().values().stream().anyMatch(Table.Generator::isClock));
        return needsTime
                ? Stream.concat(edits.stream(), Stream.of(new Edit.Arrival(LocalDateTime.now(ZoneOffset.UTC))))
                        .toList()
                : edits;
    }

    private static void writeGenerated(JsonGenerator out, List<Outcome.Generated> generated, List<Edit> edits)
            throws IOException {
        Map<Integer, Map<Integer, Value>> byEdit = new TreeMap<>();
        generated.forEach(
                id -> byEdit.computeIfAbsent(id.edit(), _ -> new TreeMap<>()).put(id.column(), id.value()));
        out.writeArrayFieldStart("generated");
        for (Map.Entry<Integer, Map<Integer, Value>> ids : byEdit.entrySet()) {
            Table table = ((Edit.OfRow) edits.get(ids.getKey())).table();
            out.writeStartObject();
            out.writeNumberField("edit", ids.getKey());
            out.writeStringField("table", table.name());
            ValueJson.writeCells(out, "row", table, ids.getValue());
            out.writeEndObject();
        }
        out.writeEndArray();
    }
}
