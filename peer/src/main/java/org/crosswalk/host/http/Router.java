package org.crosswalk.host.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import java.util.List;
import org.crosswalk.host.credentials.Keyring;
import org.crosswalk.host.credentials.Keyring.Access;
import org.crosswalk.model.rights.ForbiddenException;

/** Finds a request's route and checks its token, from its head alone. */
record Router(List<ApiRoute> routes, Keyring keyring) {
    private static final String BEARER = "Bearer ";

    boolean isShared(String path) {
        return routes.stream().anyMatch(route -> route.shares(path));
    }

    /** Every definition has the same methods and paths. */
    ApiRoute successorOf(ApiRoute old) {
        for (ApiRoute route : routes) {
            if (route.path().equals(old.path()) && route.method().equals(old.method())) {
                return route;
            }
        }
        throw new IllegalArgumentException(old.path());
    }

    /** What the request's token allows. */
    static Access access(Keyring keyring, HttpHeaders headers) {
        return keyring.access(tokenOf(headers));
    }

    /** Empty if the request has none. */
    static String tokenOf(HttpHeaders headers) {
        String header = headers.get(HttpHeaderNames.AUTHORIZATION, "");
        return header.regionMatches(true, 0, BEARER, 0, BEARER.length())
                ? header.substring(BEARER.length()).strip()
                : "";
    }

    static ApiError unauthorized(Keyring keyring) {
        return new ApiError(
                401,
                "unauthorized",
                keyring.isReplaced()
                        ? "this peer's tokens have been replaced; copy its new folder under secrets/ to its machine"
                        : "send this peer's token as 'Authorization: Bearer TOKEN'"
                                + (keyring.awaitsPeople()
                                        ? "; people's tokens work again once it has met all its neighbours"
                                        : ""));
    }

    ApiRoute admit(HttpRequest request, String path) {
        String method = request.method().name();
        Access access = access(keyring, request.headers());
        ApiRoute found = null;
        for (ApiRoute route : routes) {
            if (found == null && route.matches(path) && route.methods().contains(method)) {
                found = route;
            }
        }
        if (found != null
                && (access.compareTo(found.needs()) >= 0 || (access == Access.PERSON && found.heedsRights()))) {
            return found;
        }
        if (access == Access.NONE) {
            throw unauthorized(keyring);
        }
        if (found != null && access == Access.PERSON) {
            throw ApiError.of(new ForbiddenException("call " + path));
        }
        if (found != null) {
            throw new ApiError(403, "read_only", "this token may only read");
        }
        List<String> methods = routes.stream()
                .filter(route -> route.matches(path))
                .flatMap(route -> route.methods().stream())
                .toList();
        throw methods.isEmpty()
                ? new ApiError(404, "not_found", "there is no " + path)
                : ApiError.methodNotAllowed(path, methods);
    }
}
