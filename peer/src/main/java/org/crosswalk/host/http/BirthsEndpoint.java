package org.crosswalk.host.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.driver.Keeper;
import org.crosswalk.host.json.Json;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.Rights;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/births}: which rows have some keys now, so that a later {@code expect} can name them. */
record BirthsEndpoint(Peer peer, Keeper keeper) implements ApiRoute.Endpoint {
    private static final String SHAPE =
            "the body must be a JSON object with 'table', and then up to " + RemoteTables.MAX_BIRTHS + " 'keys'";

    @Override
    public CompletableFuture<Reply> answer(Request request) throws IOException {
        try (JsonParser in = Json.FACTORY.createParser(request.body())) {
            require(in.nextToken() == JsonToken.START_OBJECT && "table".equals(in.nextFieldName()));
            in.nextToken();
            Table table = JsonRowReader.table(peer, EditReader.text(in, "table"));
            require("keys".equals(in.nextFieldName()) && in.nextToken() == JsonToken.START_ARRAY);
            List<List<Value>> keys = new ArrayList<>();
            while (in.nextToken() != JsonToken.END_ARRAY) {
                require(keys.size() < RemoteTables.MAX_BIRTHS);
                keys.add(JsonRowReader.key(table, JsonRowReader.cells(in, table, JsonRowReader::unrounded)));
            }
            require(in.nextToken() == JsonToken.END_OBJECT && in.nextToken() == null);
            return Readiness.instance(keeper)
                    .read(engine -> engine.rowsAt(table, keys))
                    .thenApply(rows -> reply(rows, request.rights()));
        }
    }

    /** A row that a person may not see is like none. */
    private static Reply reply(List<Step.Change> rows, @Nullable Rights rights) {
        return Reply.json(200, out -> {
            out.writeStartObject();
            out.writeArrayFieldStart("births");
            for (Step.Change row : rows) {
                boolean isTold = row.came() != 0
                        && (rights == null || rights.of(row.table()).masked(row.row()) != null);
                out.writeString(isTold ? Long.toHexString(row.came()) : null);
            }
            out.writeEndArray();
            out.writeEndObject();
        });
    }

    private static void require(boolean isWellFormed) {
        if (!isWellFormed) {
            throw ApiError.malformed(SHAPE);
        }
    }
}
