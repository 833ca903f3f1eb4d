package org.crosswalk.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.crosswalk.driver.Keeper;
import org.crosswalk.json.Json;
import org.crosswalk.json.ValueJson;
import org.crosswalk.sql.Results;
import org.crosswalk.value.Value;

/** {@code POST /v1/query}. The answer is built whole before it is sent, because a late statement may still fail. */
final class QueryEndpoint implements Route.Endpoint {
    private static final int MAX_ANSWER_BYTES = 128 << 20;

    private final Keeper keeper;
    private final Workers workers = new Workers("query", 4);

    QueryEndpoint(Keeper keeper) {
        this.keeper = keeper;
    }

    @Override
    public CompletableFuture<Reply> answer(Request request) {
        return workers.run(() -> run(request.onlyField("sql", QueryEndpoint::statements)));
    }

    private static List<String> statements(JsonParser in) throws IOException {
        List<String> statements = new ArrayList<>();
        if (in.hasToken(JsonToken.START_ARRAY)) {
            for (String statement = in.nextTextValue(); statement != null; statement = in.nextTextValue()) {
                statements.add(statement);
            }
        }
        if (statements.isEmpty() || !in.hasToken(JsonToken.END_ARRAY)) {
            throw ApiError.malformed("'sql' must be an array of one or more strings");
        }
        return statements;
    }

    private Reply run(List<String> statements) throws IOException {
        long startNs = System.nanoTime();
        ByteBuf answer = Unpooled.buffer();
        try (JsonGenerator out = Json.FACTORY.createGenerator((OutputStream) new ByteBufOutputStream(answer))) {
            out.writeStartObject();
            out.writeArrayFieldStart("results");
            keeper.instance().tables().query(statements, new JsonResults(out, answer));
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
