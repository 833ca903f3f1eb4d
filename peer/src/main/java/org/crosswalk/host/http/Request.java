package org.crosswalk.host.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.crosswalk.host.json.Json;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.Rights;
import org.jspecify.annotations.Nullable;

/**
 * A request that has arrived whole.
 *
 * @param rights if its token is a person's
 * @param isAwaited false once its client seems to have gone. Any thread may ask
 */
@SuppressWarnings("ArrayRecordComponent")
record Request(
        HttpMethod method,
        QueryStringDecoder uri,
        HttpHeaders headers,
        byte[] body,
        @Nullable Rights rights,
        BooleanSupplier isAwaited) {
    Request(HttpMethod method, QueryStringDecoder uri, HttpHeaders headers, byte[] body) {
        this(method, uri, headers, body, null, () -> true);
    }

    Request limitedTo(Rights limits) {
        return new Request(method, uri, headers, body, limits, isAwaited);
    }

    void requireAwaited() {
        if (!isAwaited.getAsBoolean()) {
            throw new ApiError(
                    503, "unavailable", "this read was given up, since its client had closed the connection");
        }
    }

    /** The table of this name, if the token may read any of it. */
    Table readableTable(Peer peer, String name) {
        Table table = JsonRowReader.table(peer, name);
        if (rights != null) {
            rights.requireReadable(table, List.of());
        }
        return table;
    }

    /** Reads a field's value, on whose first token the parser stands. */
    interface FieldReader<T> {
        T read(JsonParser in) throws IOException;
    }

    boolean maySeeParts() {
        return "true".equals(parameter("parts"));
    }

    /** The codec drops the body of any answer to it, but a {@link Reply.Stream} must not be started. */
    boolean isHead() {
        return method.equals(HttpMethod.HEAD);
    }

    /** The same, with the parameters that its body has. */
    Request asForm() {
        allowParameters();
        QueryStringDecoder form = QueryStringDecoder.builder()
                .hasPath(false)
                .semicolonIsNormalChar(true)
                .build(new String(body, UTF_8));
        try {
            var _ = form.parameters();
        } catch (IllegalArgumentException _) {
            throw ApiError.malformed("the body must be URL-encoded, as the parameters of an address are");
        }
        return new Request(method, form, headers, body, rights, isAwaited);
    }

    /** A misspelt parameter would otherwise be ignored, and the answer would look right. */
    void allowParameters(String... names) {
        for (String given : uri.parameters().keySet()) {
            if (!Set.of(names).contains(given)) {
                throw ApiError.malformed("unknown parameter '" + given + "'; this takes " + String.join(", ", names));
            }
        }
    }

    @Nullable
    String parameter(String name) {
        List<String> values = uri.parameters().get(name);
        if (values != null && values.size() > 1) {
            throw ApiError.malformed("the parameter '" + name + "' is given twice");
        }
        return values == null ? null : values.getFirst();
    }

    String requiredParameter(String name) {
        String value = parameter(name);
        if (value == null) {
            throw ApiError.malformed("the parameter '" + name + "' is missing");
        }
        return value;
    }

    /** Reads a body that is an object with this one field. */
    <T> T onlyField(String name, FieldReader<T> reader) throws IOException {
        try (JsonParser in = Json.FACTORY.createParser(body)) {
            if (in.nextToken() == JsonToken.START_OBJECT && name.equals(in.nextFieldName())) {
                in.nextToken();
                T value = reader.read(in);
                if (in.nextToken() == JsonToken.END_OBJECT && in.nextToken() == null) {
                    return value;
                }
            }
            throw ApiError.malformed("the body must be a JSON object with the one field '" + name + "'");
        }
    }
}
