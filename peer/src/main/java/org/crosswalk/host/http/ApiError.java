package org.crosswalk.host.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.google.common.primitives.Ints;
import io.netty.buffer.Unpooled;
import java.io.CharConversionException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.crosswalk.host.driver.UnavailableException;
import org.crosswalk.host.json.Json;
import org.crosswalk.host.json.MalformedException;
import org.crosswalk.host.rocks.StoreException;
import org.crosswalk.host.sql.QueryException;
import org.crosswalk.model.api.TransactionId;
import org.crosswalk.model.rights.ForbiddenException;
import org.crosswalk.model.value.ValueException;

/** An error as a client sees it. */
final class ApiError extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final Logger LOG = Logger.getLogger("api");

    /** A message may quote the request, which can be megabytes long. */
    private static final int MAX_MESSAGE_CHARS = 2000;

    private final int status;
    private final String code;
    private final transient Map<String, String> headers;

    ApiError(int status, String code, String message) {
        this(status, code, message, Map.of());
    }

    private ApiError(int status, String code, String message, Map<String, String> headers) {
        super(
                message.length() > MAX_MESSAGE_CHARS ? message.substring(0, MAX_MESSAGE_CHARS) + "..." : message,
                null,
                false,
                false);
        this.status = status;
        this.code = code;
        this.headers = headers;
    }

    static ApiError methodNotAllowed(String path, List<String> allowed) {
        return new ApiError(
                405,
                "method_not_allowed",
                path + " takes " + String.join(" or ", allowed),
                Map.of("allow", String.join(", ", allowed)));
    }

    static ApiError malformed(String message) {
        return new ApiError(400, "malformed", message);
    }

    static ApiError tooLarge(String message) {
        return new ApiError(413, "too_large", message);
    }

    static ApiError overloaded() {
        return new ApiError(503, "overloaded", "the peer has too much to do; nothing changed, so try again");
    }

    /** What a client is told about any exception. */
    static ApiError of(Throwable problem) {
        String message = String.valueOf(problem.getMessage());
        return switch (problem) {
            case ApiError error -> error;
            case CompletionException wrapper when wrapper.getCause() != null -> of(wrapper.getCause());
            case ForbiddenException _ -> new ApiError(403, ForbiddenException.CODE, message);
            case MalformedException _, TransactionId.UnknownException _ -> malformed(message);
            case StreamConstraintsException limit -> tooLarge(limit.getOriginalMessage());
            case JsonProcessingException json -> malformed("the request is not valid JSON: " + describe(json));
            case CharConversionException _ -> malformed("the request is not valid JSON: " + message);
            case ValueException _ -> new ApiError(409, "type", message);
            case QueryException query -> new ApiError(query.reason().status, query.reason().code, message);
            case RejectedExecutionException _ -> overloaded();
            case StoreException _ -> new ApiError(503, "store_failed", message);
            case UnavailableException later ->
                new ApiError(later.code().equals(UnavailableException.DISK_FULL) ? 507 : 503, later.code(), message);
            default -> {
                LOG.log(Level.SEVERE, "a request failed", problem);
                yield new ApiError(500, "internal", "the peer failed to answer; its log says why");
            }
        };
    }

    private static String describe(JsonProcessingException problem) {
        String cause =
                problem.getOriginalMessage().replaceFirst("(?s) \\((for \\w+|start marker) (starting )?at \\[.*", "");
        var place = problem.getLocation();
        return place == null ? cause : cause + " (line " + place.getLineNr() + ", column " + place.getColumnNr() + ")";
    }

    Reply.Body reply() {
        return reply(List.of());
    }

    /** @param edits the places of those that are at fault */
    Reply.Body reply(List<Integer> edits) {
        byte[] json = Json.bytes(out -> {
            out.writeStartObject();
            out.writeObjectFieldStart("error");
            out.writeStringField("code", code);
            out.writeStringField("message", getMessage());
            if (!edits.isEmpty()) {
                out.writeFieldName("edits");
                out.writeArray(Ints.toArray(edits), 0, edits.size());
            }
            out.writeEndObject();
            out.writeEndObject();
        });
        return new Reply.Body(status, Reply.JSON, Unpooled.wrappedBuffer(json), headers);
    }
}
