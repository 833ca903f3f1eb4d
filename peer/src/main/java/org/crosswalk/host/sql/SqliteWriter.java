package org.crosswalk.host.sql;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.crosswalk.host.sql.layout.Layout;
import org.crosswalk.host.sql.syntax.SqlText;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.sqlite.SQLiteConfig;

/** The one connection that writes the SQLite file. Rows and the number of their step are committed together. */
final class SqliteWriter implements AutoCloseable {
    /** The step of a copy that matches no step. */
    static final long UNFINISHED = -1;

    private static final long LOG_BYTES = 8 << 20;

    /** A short log is written over again and again, and so seldom leaves the page cache. */
    private static final int CHECKPOINT_AT_PAGES = 500;

    /** Past this, queries no longer put a checkpoint off. */
    private static final long LONG_LOG_BYTES = 4 * LOG_BYTES;

    private final Connection connection;
    private final Path log;
    private final Map<String, PreparedStatement> puts = new HashMap<>();
    private final Map<String, PreparedStatement> removes = new HashMap<>();

    private boolean makesCheckpoints;

    SqliteWriter(Path file, Checksums checksums) throws SQLException {
        log = logOf(file);
        SQLiteConfig config = new SQLiteConfig();
        config.setPageSize(Checksums.PAGE_BYTES);
        config.setJournalMode(SQLiteConfig.JournalMode.WAL);
        // After a crash the file is replaced by the saved copy.
        config.setSynchronous(SQLiteConfig.SynchronousMode.OFF);
        config.setJournalSizeLimit((int) LOG_BYTES);
        config.setGetGeneratedKeys(false);
        connection = Sqlite.open(file, checksums, config, "wal_autocheckpoint = 0", "cache_size = -2048");
    }

    static Path logOf(Path file) {
        return file.resolveSibling(file.getFileName() + "-wal");
    }

    static void delete(Path file) throws IOException {
        for (String suffix : List.of("", "-wal", "-shm")) {
            Files.deleteIfExists(file.resolveSibling(file.getFileName() + suffix));
        }
    }

    /** The step that a snapshot of the copy shows. */
    static long step(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery("SELECT step FROM progress")) {
            return row.next() ? row.getLong(1) : UNFINISHED;
        }
    }

    long step() throws SQLException {
        return step(connection);
    }

    /** Gives it what the schema has gained. Returns the step that it shows, or {@link #UNFINISHED} if it is a copy of something else. */
    long adapt(Peer peer, long series, long leastStep) throws SQLException {
        List<String> layout = texts(
                "SELECT layout FROM progress WHERE step >= " + Math.max(0, leastStep) + " AND series = " + series);
        if (layout.isEmpty() || !Layout.canGrowInto(layout.getFirst(), peer)) {
            return UNFINISHED;
        }
        long step = step();
        List<String> statements = alterations(peer);
        if (!statements.isEmpty()) {
            begin();
            for (String statement : statements) {
                Sqlite.execute(connection, statement);
            }
            noteLayout(peer);
            commit(step);
        }
        return step;
    }

    private List<String> alterations(Peer peer) throws SQLException {
        List<String> statements = new ArrayList<>();
        Set<String> indexes = new LinkedHashSet<>();
        for (Table table : peer.tables().values()) {
            int width = texts("PRAGMA table_info(" + Layout.name(table) + ")").size();
            statements.addAll(
                    width == 0
                            ? List.of(Layout.createTable(table))
                            : IntStream.range(width, table.columns().size())
                                    .mapToObj(position -> Layout.addColumn(table, position))
                                    .toList());
            indexes.addAll(Layout.createIndexes(table));
        }
        String ofIndexes = " FROM sqlite_schema WHERE type = 'index' AND sql IS NOT NULL ORDER BY name";
        Iterator<String> names = texts("SELECT name" + ofIndexes).iterator();
        for (String present : texts("SELECT sql" + ofIndexes)) {
            String name = names.next();
            if (!indexes.remove(present)) {
                statements.add("DROP INDEX " + SqlText.name(name));
            }
        }
        statements.addAll(indexes);
        return statements;
    }

    private List<String> texts(String query) throws SQLException {
        List<String> firstColumn = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(query)) {
            while (rows.next()) {
                firstColumn.add(rows.getString(1));
            }
        }
        return firstColumn;
    }

    private void noteLayout(Peer peer) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement("UPDATE progress SET layout = ?")) {
            statement.setString(1, Layout.fingerprint(peer));
            statement.executeUpdate();
        }
    }

    void createTables(Peer peer, long series) throws SQLException {
        connection.setAutoCommit(false);
        for (Table table : peer.tables().values()) {
            Sqlite.execute(connection, Layout.createTable(table));
        }
        Sqlite.execute(connection, "CREATE TABLE progress (step, series, layout)");
        Sqlite.execute(connection, "INSERT INTO progress (series) VALUES (" + series + ")");
        noteLayout(peer);
        commit(UNFINISHED);
    }

    void createIndexes(Table table) throws SQLException {
        for (String index : Layout.createIndexes(table)) {
            Sqlite.execute(connection, index);
        }
    }

    void begin() throws SQLException {
        connection.setAutoCommit(false);
    }

    void write(List<Step.Change> changes) throws SQLException {
        for (Step.Change change : changes) {
            List<Value> row = change.row();
            Table table = change.table();
            Map<String, PreparedStatement> prepared = row == null ? removes : puts;
            PreparedStatement statement = prepared.get(table.name());
            if (statement == null) {
                statement = connection.prepareStatement(row == null ? Layout.remove(table) : Layout.put(table));
                prepared.put(table.name(), statement);
            }
            Sqlite.update(statement, row == null ? change.key() : row);
        }
    }

    void commit(long step) throws SQLException {
        Sqlite.execute(connection, "UPDATE progress SET step = " + step);
        connection.setAutoCommit(true);
    }

    /** Says whether a commit may end with a checkpoint. The commit stands even if that fails for want of room. */
    void allowCheckpoints(boolean allowed) throws SQLException {
        if (allowed != makesCheckpoints) {
            Sqlite.execute(connection, "PRAGMA wal_autocheckpoint = " + (allowed ? CHECKPOINT_AT_PAGES : 0));
            makesCheckpoints = allowed;
        }
    }

    boolean logIsLong() throws IOException {
        return Files.size(log) > LONG_LOG_BYTES;
    }

    /** Whether every commit is now in the file, which a query on an older snapshot can prevent. */
    boolean checkpoint() throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery("PRAGMA wal_checkpoint(PASSIVE)")) {
            return row.next() && row.getInt("busy") == 0 && row.getInt("log") == row.getInt("checkpointed");
        }
    }

    /** Rolls back what is not committed. The last connection to close moves the log into the file, and deletes it. */
    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
