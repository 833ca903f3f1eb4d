package org.crosswalk.tools.postgres;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableMap;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLException;

/**
 * Gives up connections that have gone silent, as behind a firewall that has forgotten them. No time-out can do that, since a comparison is
 * silent for long too. So if a thread waits in the driver and no bytes move, a new connection asks whether the server is waiting as well.
 */
final class WatchedConnections implements AutoCloseable {
    private static final Duration SILENCE = Duration.ofSeconds(20);
    private static final String SECONDS_TO_ANSWER = "10";

    /** The server may have ended its work just before it was asked. */
    private static final Duration TIME_FOR_A_FIRST_BYTE = Duration.ofSeconds(3);

    /** The process of a replication stream waits for the log, and ends by itself once it no longer hears from its client. */
    private static final String AT_WORK =
            "SELECT FROM pg_stat_activity WHERE pid = ANY (?) AND wait_event IN ('ClientRead', 'ClientWrite') IS NOT TRUE";

    /** They would keep their locks, and so keep the next connection out. */
    private static final String END = """
            SELECT pg_terminate_backend(pid) FROM pg_stat_activity
            WHERE pid = ANY (?) AND application_name = current_setting('application_name') AND datname = current_database() AND pid <> pg_backend_pid()""";

    private record Watched(Line line, int pid) {}

    private final Database database;
    private final Thread worker = Thread.currentThread();
    private final Map<Connection, Watched> connections = new ConcurrentHashMap<>();
    private final Stopwatch inTheDriver = Stopwatch.createStarted();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    /** For the thread that calls this. */
    WatchedConnections(Database database) {
        this.database = database;
        var _ = timer.scheduleWithFixedDelay(this::check, 1, 1, TimeUnit.SECONDS);
    }

    Database database() {
        return database;
    }

    /** See {@link Database#connectDirectly}. */
    Connection connect(Map<String, String> driverOptions) throws SQLException {
        Line line = new Line();
        Connection connection = line.open(
                database,
                ImmutableMap.<String, String>builder()
                        .putAll(driverOptions)
                        .put("socketTimeout", String.valueOf(SILENCE.toSeconds()))
                        .buildOrThrow());
        connections.keySet().removeIf(WatchedConnections::isClosed);
        connections.put(
                connection,
                new Watched(line, connection.unwrap(PGConnection.class).getBackendPID()));
        connection.setNetworkTimeout(Runnable::run, 0);
        return connection;
    }

    Line lineOf(Connection connection) {
        return Objects.requireNonNull(connections.get(connection)).line;
    }

    private static boolean isClosed(Connection connection) {
        try {
            return connection.isClosed();
        } catch (SQLException _) {
            return true;
        }
    }

    private void check() {
        if (!isInTheDriver()) {
            inTheDriver.reset().start();
        } else if (inTheDriver.elapsed().compareTo(SILENCE) >= 0
                && awaited() instanceof Watched awaited
                && isSilent(awaited)) {
            giveUpUnlessAtWork(awaited);
            inTheDriver.reset().start();
        }
    }

    private boolean isInTheDriver() {
        return Stream.of(worker.getStackTrace())
                .anyMatch(frame -> frame.getClassName().startsWith(PGConnection.class.getPackageName()));
    }

    private @Nullable Watched awaited() {
        return connections.values().stream()
                .min(Comparator.comparing(watched -> watched.line.idleness()))
                .orElse(null);
    }

    private static boolean isSilent(Watched watched) {
        return watched.line.silence().compareTo(SILENCE) >= 0;
    }

    private void giveUpUnlessAtWork(Watched awaited) {
        Map<Connection, Watched> all = Map.copyOf(connections);
        try (Connection probe =
                database.connect(Map.of("connectTimeout", SECONDS_TO_ANSWER, "socketTimeout", SECONDS_TO_ANSWER))) {
            if (hasRows(probe, AT_WORK, awaited.pid)) {
                return;
            }
            Thread.sleep(TIME_FOR_A_FIRST_BYTE);
            if (isSilent(awaited)) {
                var _ = hasRows(
                        probe, END, all.values().stream().mapToInt(Watched::pid).toArray());
            }
        } catch (SQLException e) {
            // A server that refuses one more connection may well be working for the others.
            if (e instanceof PSQLException answer && answer.getServerErrorMessage() != null) {
                return;
            }
        } catch (InterruptedException _) {
            return;
        }
        for (Connection connection : isSilent(awaited) ? all.keySet() : Set.<Connection>of()) {
            try {
                connection.abort(Runnable::run);
            } catch (SQLException _) {
                // It is closed already.
            }
        }
    }

    private static boolean hasRows(Connection probe, String query, int... pids) throws SQLException {
        try (PreparedStatement statement = probe.prepareStatement(query)) {
            statement.setObject(1, pids);
            try (ResultSet rows = statement.executeQuery()) {
                return rows.next();
            }
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
