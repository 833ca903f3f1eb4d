package org.crosswalk.tools.postgres;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.json.AttachmentReport;
import org.crosswalk.tools.sheet.Progress;
import org.jspecify.annotations.Nullable;

/** Says how {@code attach} is doing: on the terminal, and each second to the peer, for its status and metrics. */
final class Reporter implements AutoCloseable {
    private static final int BAR_WIDTH = 20;
    private static final int ROWS_WORTH_A_BAR = 20_000;
    private static final int MAX_PROBLEM_CHARS = 1_000;

    private static final Duration LONGEST_STANDSTILL = Duration.ofSeconds(20);

    private final RateLimiter saves = RateLimiter.create(1.0 / LONGEST_STANDSTILL.toSeconds());
    private final PeerClient client;
    private final Progress progress;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private volatile Instant sentUntil = Instant.now();
    private volatile Instant arrivedUntil = Instant.now();
    private volatile long lastMoveNs = System.nanoTime();
    private volatile long held;
    private volatile long orphaned;
    private volatile @Nullable String problem;
    private boolean hasStarted;

    Reporter(PeerClient client, Progress progress) {
        this.client = client.withTimeout(Duration.ofSeconds(5));
        this.progress = progress;
    }

    /** Only the one that has the database reports, and it goes on from the times that are stored there. */
    void start(Session session) throws SQLException {
        if (!hasStarted) {
            session.read("SELECT sent_until, arrived_until FROM crosswalk.state", row -> {
                sentUntil = row.getTimestamp(1).toInstant();
                arrivedUntil = row.getTimestamp(2).toInstant();
            });
            save(session);
            var _ = timer.scheduleWithFixedDelay(this::report, 0, 1, TimeUnit.SECONDS);
            hasStarted = true;
        }
    }

    boolean hasStarted() {
        return hasStarted;
    }

    /** The times are stored seldom, since each is a write, and they only tell the lags after the next start. */
    void save(Session session) throws SQLException {
        if (saves.tryAcquire()) {
            session.run(
                    "UPDATE crosswalk.state SET sent_until = ?::timestamptz, arrived_until = ?::timestamptz",
                    sentUntil.toString(),
                    arrivedUntil.toString());
        }
        held = Long.parseLong(
                session.texts("SELECT count(*) FROM crosswalk.held").getFirst());
        orphaned = Long.parseLong(
                session.texts("SELECT count(*) FROM crosswalk.orphaned").getFirst());
        session.commit();
    }

    void sentUntil(Instant time) {
        sentUntil = time;
        lastMoveNs = System.nanoTime();
    }

    void arrivedUntil(Instant time) {
        arrivedUntil = time;
        problem = null;
    }

    /** Tells whether it is a new one. */
    boolean setProblem(String text) {
        String earlier = problem;
        problem = Ascii.truncate(text, MAX_PROBLEM_CHARS, "...");
        return !problem.equals(earlier);
    }

    void note(String message) {
        progress.note(message);
    }

    void noteMove() {
        problem = null;
        lastMoveNs = System.nanoTime();
    }

    void progress(String activity, long rows, long total) {
        noteMove();
        if (total >= ROWS_WORTH_A_BAR) {
            String bar = "#".repeat((int) (BAR_WIDTH * Math.min(rows, total) / total));
            progress.show("[" + Strings.padEnd(bar, BAR_WIDTH, '.') + "] " + activity, rows, total);
        }
    }

    private void report() {
        Instant now = Instant.now();
        AttachmentReport report = new AttachmentReport(
                Math.max(0, Duration.between(sentUntil, now).toSeconds()),
                Math.max(0, Duration.between(arrivedUntil, now).toSeconds()),
                held,
                orphaned,
                problem == null && System.nanoTime() - lastMoveNs > LONGEST_STANDSTILL.toNanos()
                        ? "attach waits for an answer of PostgreSQL or the peer"
                        : problem);
        try {
            var _ = client.send("PUT", "/v1/attachment", AttachmentReport.JSON.writeValueAsBytes(report));
        } catch (IOException _) {
            // The exchange meets the same failure, and says so.
        }
    }

    @Override
    public void close() {
        timer.close();
        if (hasStarted) {
            report();
        }
    }
}
