package org.crosswalk.host.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.Revoked;
import org.crosswalk.host.credentials.Tls;
import org.jspecify.annotations.Nullable;

/**
 * A process's connections to the peers of one network. No request goes over a revoked certificate: it learns of those from the
 * network's folder and from every peer that it calls, and then leaves all earlier connections.
 */
final class Connections {
    private static final Duration FRESH_FOR = Duration.ofSeconds(2);

    /** An HTTP client has threads of its own, so all the peers of a network share one. */
    private static final Map<Path, Connections> SHARED = new ConcurrentHashMap<>();

    private final Path networkFolder;
    private final Map<String, Long> askedAtNs = new ConcurrentHashMap<>();
    private Revoked revoked = Revoked.NONE;
    private long readAtNs = System.nanoTime() - FRESH_FOR.toNanos();
    private @Nullable HttpClient http;

    private Connections(Path networkFolder) {
        this.networkFolder = networkFolder;
    }

    static Connections of(Path networkFolder) {
        return SHARED.computeIfAbsent(networkFolder, Connections::new);
    }

    HttpResponse<InputStream> send(Credentials credentials, HttpRequest request)
            throws IOException, InterruptedException {
        URI uri = request.uri();
        if (uri.getScheme().equals("https")) {
            readFolder();
            Long lastNs = askedAtNs.get(uri.getAuthority());
            if (lastNs == null || isStale(lastNs)) {
                askForRevocations(credentials, request);
                askedAtNs.put(uri.getAuthority(), System.nanoTime());
            }
        }
        return http(credentials).send(request, HttpResponse.BodyHandlers.ofInputStream());
    }

    /** This call carries no token. */
    private void askForRevocations(Credentials credentials, HttpRequest before)
            throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(before.uri().resolve("/v1/revocations"));
        before.timeout().ifPresent(request::timeout);
        HttpResponse<byte[]> answer = http(credentials).send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        if (answer.statusCode() == 200) {
            refuse(credentials.learnRevocations(answer.body()));
        }
    }

    private synchronized void readFolder() throws IOException {
        if (isStale(readAtNs)) {
            refuse(Credentials.revokedAnywhereIn(networkFolder));
            readAtNs = System.nanoTime();
        }
    }

    private synchronized void refuse(Revoked more) {
        Revoked all = revoked.plus(more);
        if (!all.equals(revoked)) {
            revoked = all;
            // Requests under way end as they would. The old client closes once nothing refers to it.
            http = null;
        }
    }

    private synchronized HttpClient http(Credentials credentials) throws IOException {
        if (http == null) {
            http = HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .proxy(HttpClient.Builder.NO_PROXY)
                    .sslContext(Tls.forClient(credentials, revoked))
                    .build();
        }
        return http;
    }

    private static boolean isStale(long sinceNs) {
        return System.nanoTime() - sinceNs >= FRESH_FOR.toNanos();
    }
}
