package org.crosswalk.host.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.driver.Keeper;
import org.crosswalk.host.json.Json;
import org.crosswalk.host.json.ValueJson;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.ForbiddenException;
import org.crosswalk.model.rights.Rights;
import org.crosswalk.model.value.Value;

/** {@code POST /v1/ids}: ids for rows that others in the same transaction are to refer to. */
record IdsEndpoint(Peer peer, Keeper keeper) implements ApiRoute.Endpoint {
    private static final String SHAPE = "the body must be a JSON object with 'table', 'column' and perhaps 'count'";

    private record Order(Table table, int column, int count) {}

    @Override
    public CompletableFuture<Reply> answer(Request request) throws IOException {
        Order order = read(request.body());
        if (request.rights() instanceof Rights rights
                && !rights.of(order.table()).writes(order.column())) {
            throw new ForbiddenException("write " + JsonRowReader.name(order.table(), order.column()));
        }
        return reserve(order)
                .thenApply(ids -> Reply.json(200, out -> {
                    out.writeStartObject();
                    out.writeArrayFieldStart("ids");
                    for (Value id : ids) {
                        ValueJson.write(out, id);
                    }
                    out.writeEndArray();
                    out.writeEndObject();
                }));
    }

    private CompletableFuture<List<Value>> reserve(Order order) {
        if (order.table().isByClock(order.column())) {
            Value time = order.table().timeFor(order.column(), LocalDateTime.now(ZoneOffset.UTC));
            return CompletableFuture.completedFuture(Collections.nCopies(order.count(), time));
        }
        return Readiness.instance(keeper)
                .read(engine -> engine.reserveIds(order.table(), order.column(), order.count()));
    }

    private Order read(byte[] body) throws IOException {
        Table table = null;
        String column = null;
        int count = 1;
        try (JsonParser in = Json.FACTORY.createParser(body)) {
            if (in.nextToken() != JsonToken.START_OBJECT) {
                throw ApiError.malformed(SHAPE);
            }
            for (String field = in.nextFieldName(); field != null; field = in.nextFieldName()) {
                in.nextToken();
                switch (field) {
                    case "table" -> table = JsonRowReader.table(peer, EditReader.text(in, field));
                    case "column" -> column = EditReader.text(in, field);
                    case "count" -> count = count(in);
                    default -> throw ApiError.malformed(SHAPE);
                }
            }
            if (table == null || column == null || in.nextToken() != null) {
                throw ApiError.malformed(SHAPE);
            }
        }
        if (!table.generators().containsKey(table.position(column))) {
            throw ApiError.malformed(table.name() + " has no generated column '" + column + "'");
        }
        return new Order(table, table.position(column), count);
    }

    private static int count(JsonParser in) throws IOException {
        if (!in.hasToken(JsonToken.VALUE_NUMBER_INT)
                || in.getDoubleValue() < 1
                || in.getDoubleValue() > RemoteTables.MAX_IDS) {
            throw ApiError.malformed("'count' must be a whole number from 1 to " + RemoteTables.MAX_IDS);
        }
        return in.getIntValue();
    }
}
