package org.crosswalk.host.http;

import com.google.common.base.Stopwatch;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.json.AttachmentReport;
import org.jspecify.annotations.Nullable;

/** {@code PUT} and {@code DELETE /v1/attachment}. A file notes that there is one, so that its silence shows also after a restart. */
final class AttachmentEndpoint implements ApiRoute.Endpoint {
    private static final int SILENT_SECONDS = 10;
    private static final int MAX_BYTES = 64 << 10;

    private final Path file;
    private final Stopwatch age = Stopwatch.createStarted();
    private @Nullable AttachmentReport last;

    AttachmentEndpoint(Path dataFolder) {
        file = dataFolder.resolve("attached");
        last = Files.exists(file) ? new AttachmentReport(0, 0, 0, 0, null) : null;
    }

    @Override
    public synchronized CompletableFuture<Reply> answer(Request request) throws IOException {
        AttachmentReport report = request.method().equals(HttpMethod.DELETE) ? null : read(request.body());
        if (report == null) {
            Files.deleteIfExists(file);
        } else if (last == null) {
            PrivateFiles.write(file, "");
        }
        last = report;
        age.reset().start();
        return CompletableFuture.completedFuture(Reply.json(200, out -> out.writeRawValue("{}")));
    }

    private static AttachmentReport read(byte[] body) throws IOException {
        if (body.length > MAX_BYTES) {
            throw ApiError.tooLarge("a report may have up to " + MAX_BYTES + " bytes");
        }
        return Optional.ofNullable(AttachmentReport.JSON.readValue(body, AttachmentReport.class))
                .orElseThrow(() -> ApiError.malformed("the body must be a JSON object"));
    }

    /** The last one, with the time since added to its lags. */
    synchronized @Nullable AttachmentReport report() {
        long seconds = age.elapsed().toSeconds();
        return last == null
                ? null
                : new AttachmentReport(
                        last.sendingLagSeconds() + seconds,
                        last.arrivalLagSeconds() + seconds,
                        last.held(),
                        last.orphaned(),
                        last.problem() == null && seconds >= SILENT_SECONDS
                                ? "attach does not report"
                                : last.problem());
    }
}
