package org.crosswalk.host.http;

import com.google.common.base.Splitter;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.crosswalk.host.driver.Keeper;
import org.crosswalk.host.json.ValueJson;
import org.crosswalk.model.api.Dependents;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** Counts, for the preview of a change, what a stretch of a table would lose with some mappings. */
record DependentsEndpoint(Peer peer, Keeper keeper) implements ApiRoute.Endpoint {
    @Override
    public CompletableFuture<Reply> answer(Request request) {
        request.allowParameters("table", "mappings", "after");
        Table table = JsonRowReader.table(peer, request.requiredParameter("table"));
        Set<String> mappings = Set.copyOf(Splitter.on(',').splitToList(request.requiredParameter("mappings")));
        String after = request.parameter("after");
        if (after != null && (after.length() % 2 != 0 || !after.matches("[0-9a-f]+"))) {
            throw ApiError.malformed("'after' must be the 'next' of an earlier answer");
        }
        return Readiness.instance(keeper)
                .read(engine -> engine.dependents(table, mappings, after))
                .thenApply(counted -> {
                    Dependents found = counted.orElseThrow(
                            () -> new ApiError(503, "catching_up", "the peer cannot tell until its upgrade has ended"));
                    return Reply.json(200, out -> {
                        out.writeStartObject();
                        out.writeNumberField("rows", found.rows());
                        out.writeNumberField("values", found.values());
                        out.writeObjectFieldStart("held");
                        for (int column : found.held().keySet()) {
                            out.writeArrayFieldStart(table.columns().get(column).name());
                            for (Value value : found.held().get(column)) {
                                ValueJson.write(out, value);
                            }
                            out.writeEndArray();
                        }
                        out.writeEndObject();
                        if (found.next() != null) {
                            out.writeStringField("next", found.next());
                        }
                        out.writeEndObject();
                    });
                });
    }
}
