package org.crosswalk.host.http;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.crosswalk.host.credentials.Keyring;

/**
 * One method on one path.
 *
 * @param path if it ends in {@code *}, it stands for every path that starts so
 * @param needs the least that the request's token must allow
 * @param heedsRights whether a person's token may use it all the same; only {@link PeopleRoutes} sets it
 */
record ApiRoute(String method, String path, Keyring.Access needs, boolean heedsRights, Endpoint endpoint) {
    ApiRoute(String method, String path, Keyring.Access needs, Endpoint endpoint) {
        this(method, path, needs, false, endpoint);
    }

    /** It is called on the event loop, so it must not block. Whatever it throws becomes an {@link ApiError}. */
    interface Endpoint {
        CompletableFuture<? extends Reply> answer(Request request) throws IOException;
    }

    /** Lets another peer's console call this path. It still needs this peer's token, which a browser never adds by itself. */
    static ApiRoute sharing(String path) {
        Map<String, String> headers =
                Map.of("access-control-allow-headers", "authorization", "access-control-max-age", "600");
        return new ApiRoute(
                "OPTIONS",
                path,
                Keyring.Access.NONE,
                _ -> CompletableFuture.completedFuture(
                        new Reply.Body(200, "text/plain", Unpooled.EMPTY_BUFFER, headers)));
    }

    /** A read whose parameters come as the body, since a key may be longer than an address has room for. */
    static ApiRoute withForm(String path, Endpoint endpoint) {
        return new ApiRoute("POST", path, Keyring.Access.READ, request -> endpoint.answer(request.asForm()));
    }

    /** HEAD is a GET whose body is left out. */
    List<String> methods() {
        return method.equals("GET") ? List.of("GET", "HEAD") : List.of(method);
    }

    boolean shares(String requested) {
        return method.equals("OPTIONS") && matches(requested);
    }

    boolean matches(String requested) {
        return path.endsWith("*") ? requested.regionMatches(0, path, 0, path.length() - 1) : path.equals(requested);
    }
}
