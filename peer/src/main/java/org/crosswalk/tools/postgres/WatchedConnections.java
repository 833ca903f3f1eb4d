package org.crosswalk.tools.postgres;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableMap;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLException;

/**
 * Gives up connections that have gone silent, as behind a firewall that has forgotten them. No time-out can do that, since a comparison is
 * silent for long too. So while a thread waits in the driver, a new connection asks whether the server is still working for it.
 */
final class WatchedConnections implements AutoCloseable {
    private static final Duration SILENCE = Duration.ofSeconds(20);
    private static final String SECONDS_TO_ANSWER = "10";

    /** The process of a replication stream is always active, and ends by itself once it no longer hears from its client. */
    private static final String AT_WORK = """
            SELECT FROM pg_stat_activity WHERE pid = ANY (?) AND (state = 'active' AND wait_event IS DISTINCT FROM 'ClientWrite'
              OR state = 'disabled' OR state_change > now() - interval '%d seconds')""".formatted(SILENCE.toSeconds());

    /** They would keep their locks, and so keep the next connection out. */
    private static final String END = """
            SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = ANY (?) AND application_name = current_setting('application_name')
              AND datname = current_database() AND pid <> pg_backend_pid()""";

    private final Database database;
    private final Thread worker = Thread.currentThread();
    private final Map<Connection, Integer> processes = new ConcurrentHashMap<>();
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
        Connection connection = database.connectDirectly(ImmutableMap.<String, String>builder()
                .putAll(driverOptions)
                .put("socketTimeout", String.valueOf(SILENCE.toSeconds()))
                .buildOrThrow());
        processes.keySet().removeIf(WatchedConnections::isClosed);
        processes.put(connection, connection.unwrap(PGConnection.class).getBackendPID());
        connection.setNetworkTimeout(Runnable::run, 0);
        return connection;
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
        } else if (inTheDriver.elapsed().compareTo(SILENCE) >= 0) {
            giveUpUnlessAtWork();
            inTheDriver.reset().start();
        }
    }

    private boolean isInTheDriver() {
        return Stream.of(worker.getStackTrace())
                .anyMatch(frame -> frame.getClassName().startsWith(PGConnection.class.getPackageName()));
    }

    private void giveUpUnlessAtWork() {
        Map<Connection, Integer> watched = Map.copyOf(processes);
        int[] pids = watched.values().stream().mapToInt(Integer::intValue).toArray();
        try (Connection probe =
                database.connect(Map.of("connectTimeout", SECONDS_TO_ANSWER, "socketTimeout", SECONDS_TO_ANSWER))) {
            if (hasRows(probe, AT_WORK, pids)) {
                return;
            }
            var _ = hasRows(probe, END, pids);
        } catch (SQLException e) {
            // A server that refuses one more connection may well be working for the others.
            if (e instanceof PSQLException answer && answer.getServerErrorMessage() != null) {
                return;
            }
        }
        for (Connection connection : watched.keySet()) {
            try {
                connection.abort(Runnable::run);
            } catch (SQLException _) {
                // It is closed already.
            }
        }
    }

    private static boolean hasRows(Connection probe, String query, int[] pids) throws SQLException {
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
