package org.crosswalk.http;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.crosswalk.credentials.Keyring;

/**
 * One method on one path.
 *
 * @param path if it ends in {@code *}, it stands for every path that starts so
 * @param needs the least that the request's token must allow
 */
record Route(String method, String path, Keyring.Access needs, Endpoint endpoint) {
    /** It is called on the event loop, so it must not block. Whatever it throws becomes an {@link ApiError}. */
    interface Endpoint {
        CompletableFuture<? extends Reply> answer(Request request) throws IOException;
    }

    boolean matches(String requested) {
        return path.endsWith("*") ? requested.regionMatches(0, path, 0, path.length() - 1) : path.equals(requested);
    }
}
