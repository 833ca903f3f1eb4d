package org.crosswalk.host.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.crosswalk.host.driver.Keeper;
import org.crosswalk.host.json.Json;
import org.crosswalk.host.json.ValueJson;
import org.crosswalk.host.sql.Results;
import org.crosswalk.host.sql.SqlTables;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.rights.Rights;
import org.crosswalk.model.rights.SentCells;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/query}. The answer is built whole before it is sent, because a late statement may still fail. */
final class QueryEndpoint implements ApiRoute.Endpoint {
    private static final int MAX_ANSWER_BYTES = 128 << 20;

    private final Peer peer;
    private final Keeper keeper;
    private final @Nullable Rights sentCells;
    private final Workers workers = new Workers("query", 4);

    QueryEndpoint(Network network, Peer peer, Keeper keeper) {
        sentCells = SentCells.of(network, peer);
        this.peer = peer;
        this.keeper = keeper;
    }

    @Override
    public CompletableFuture<Reply> answer(Request request) {
        return Readiness.instance(keeper).readWhole(request.maySeeParts(), check -> answer(request, check));
    }

    private CompletableFuture<Reply> answer(Request request, Runnable check) {
        return workers.run(() -> {
            Query query = Query.read(request.body(), peer, request.rights());
            Rights rights = query.isForEdit() ? Rights.readByBoth(request.rights(), sentCells) : request.rights();
            Reply reply = SqlTables.retrying(() -> run(query, rights));
            check.run();
            return reply;
        });
    }

    private Reply run(Query query, @Nullable Rights rights) throws IOException {
        long startNs = System.nanoTime();
        ByteBuf answer = Unpooled.buffer();
        try (JsonGenerator out = Json.FACTORY.createGenerator((OutputStream) new ByteBufOutputStream(answer))) {
            out.writeStartObject();
            out.writeArrayFieldStart("results");
            Readiness.instance(keeper)
                    .tables()
                    .query(
                            query.statements(),
                            query.pending(),
                            query.isForEdit(),
                            rights,
                            new JsonResults(out, answer));
            out.writeEndArray();
            out.writeEndObject();
        }
        keeper.meters().queries.addSince(startNs);
        return new Reply.Body(200, Reply.JSON, answer, Map.of());
    }

    private record JsonResults(JsonGenerator out, ByteBuf written) implements Results {
        @Override
        public void begin(List<String> columns) throws IOException {
            out.writeStartObject();
            Json.writeStrings(out, "columns", columns);
            out.writeArrayFieldStart("rows");
        }

        @Override
        public void row(List<Value> row) throws IOException {
            if (written.readableBytes() > MAX_ANSWER_BYTES) {
                throw ApiError.tooLarge(
                        "an answer may have up to " + (MAX_ANSWER_BYTES >> 20) + " MiB; ask for less at a time");
            }
            out.writeStartArray();
            for (Value value : row) {
                ValueJson.write(out, value);
            }
            out.writeEndArray();
        }

        @Override
        public void end() throws IOException {
            out.writeEndArray();
            out.writeEndObject();
        }
    }
}
