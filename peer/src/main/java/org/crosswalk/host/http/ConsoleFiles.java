package org.crosswalk.host.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The web console's files, from the jar. They hold nothing of a peer but its name, so they need no token. */
record ConsoleFiles(String peer) implements ApiRoute.Endpoint {
    private static final Pattern FILE = Pattern.compile("/console/[a-z]+\\.(html|css|js)");
    private static final Map<String, String> TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript");

    /** The page may call other peers, but load nothing from elsewhere, and no other page may frame it. */
    private static final Map<String, String> HEADERS = Map.of(
            "content-security-policy",
            "default-src 'none'; script-src 'self'; style-src 'self'; connect-src *; img-src data:;"
                    + " base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
            "x-content-type-options",
            "nosniff",
            "cache-control",
            "no-cache");

    @Override
    public CompletableFuture<Reply> answer(Request request) throws IOException {
        String path = request.uri().path();
        Matcher file = FILE.matcher(path.equals("/") ? "/console/index.html" : path);
        try (InputStream content = file.matches() ? ConsoleFiles.class.getResourceAsStream(file.group()) : null) {
            if (content == null) {
                throw new ApiError(404, "not_found", "the console has no such file");
            }
            String type = TYPES.get(file.group(1)) + "; charset=utf-8";
            // A peer's name has only letters, digits and underscores, so it is never markup.
            String text = new String(content.readAllBytes(), UTF_8).replace("{{peer}}", peer);
            return CompletableFuture.completedFuture(
                    new Reply.Body(200, type, Unpooled.copiedBuffer(text, UTF_8), HEADERS));
        }
    }
}
