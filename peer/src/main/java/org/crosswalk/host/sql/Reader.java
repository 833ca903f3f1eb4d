package org.crosswalk.host.sql;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.crosswalk.host.sql.QueryException.Reason;
import org.crosswalk.host.sql.layout.Cells;
import org.crosswalk.host.sql.layout.SqlType;
import org.crosswalk.host.sql.syntax.SqlText;
import org.crosswalk.host.sql.syntax.StatementException;
import org.crosswalk.host.sql.translate.Callbacks;
import org.crosswalk.host.sql.translate.TranslatedQuery;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.Rights;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.ValueException;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteConnection;
import org.sqlite.SQLiteLimits;

/** A read-only connection to the copy, which runs one request at a time within the limits. */
final class Reader implements AutoCloseable {
    private static final int MAX_ROWS = 100_000;

    /** For all the answers to one request, which are in the heap until they are sent. */
    private static final int MAX_ANSWER_BYTES = 64 << 20;

    /** Shared by the places at which a statement keeps a value. Sorts and temporary tables spill to the disk. */
    private static final int MAX_BUFFERED_BYTES = 256 << 20;

    private final Peer peer;
    private final SQLiteConnection connection;
    private final Callbacks callbacks;
    private long answerBytes;
    private Set<String> overlaid = Set.of();
    private BooleanSupplier mustGiveWay = () -> false;

    Reader(Path file, Checksums checksums, Peer peer) throws SQLException {
        SQLiteConfig config = new SQLiteConfig();
        config.setReadOnly(true);
        this.peer = peer;
        connection = Sqlite.open(file, checksums, config, "cache_size = -1024", "temp_store = FILE");
        connection.setLimit(SQLiteLimits.SQLITE_LIMIT_ATTACHED, 0);
        connection.setLimit(SQLiteLimits.SQLITE_LIMIT_SQL_LENGTH, 8 << 20);
        callbacks = new Callbacks(connection);
    }

    /** Takes a snapshot that shows the given step or a later one. After any exception, close the reader. */
    void begin(long step, BooleanSupplier givesWay) throws SQLException {
        mustGiveWay = givesWay;
        answerBytes = 0;
        overlaid = Set.of();
        connection.setAutoCommit(false);
        connection.setLimit(SQLiteLimits.SQLITE_LIMIT_LENGTH, Integer.MAX_VALUE);
        if (SqliteWriter.step(connection) < step) {
            throw QueryException.catchingUp();
        }
    }

    void end() throws SQLException {
        if (!overlaid.isEmpty()) {
            connection.rollback();
        }
        connection.setAutoCommit(true);
    }

    /** All rows in the order of their key. That needs no sort, so it has no limits. */
    void scan(Table table, @Nullable Rights rights, Results results) throws SQLException, IOException {
        String sql = "SELECT * FROM " + SqlText.name(table.name()) + " ORDER BY " + SqlText.columns(table, table.key());
        execute(new TranslatedQuery(sql, peer, rights, () -> {}), Deadline.NONE, false, results);
    }

    void query(
            List<String> statements,
            List<Step.Change> pending,
            boolean isForEdit,
            @Nullable Rights rights,
            Deadline deadline,
            Results results)
            throws SQLException, IOException {
        overlaid = pending.stream().map(change -> change.table().name()).collect(Collectors.toSet());
        Overlay.lay(connection, pending);
        for (int i = 0; i < statements.size(); i++) {
            String which = statements.size() == 1 ? "" : "statement " + (i + 1) + ": ";
            try {
                answer(statements.get(i), isForEdit, rights, deadline, results);
            } catch (QueryException e) {
                throw new QueryException(e.reason(), which + e.getMessage());
            } catch (StatementException | ValueException e) {
                throw QueryException.invalid(which + e.getMessage());
            } catch (StackOverflowError _) {
                throw QueryException.invalid(which + "the query is nested too deeply");
            }
        }
    }

    private void requireTime(Deadline deadline) {
        if (mustGiveWay.getAsBoolean()) {
            throw QueryException.gaveWay();
        }
        if (deadline.hasPassed()) {
            throw deadline.exceeded();
        }
    }

    private void answer(String sql, boolean isForEdit, @Nullable Rights rights, Deadline deadline, Results results)
            throws SQLException, IOException {
        requireTime(deadline);
        TranslatedQuery query =
                new TranslatedQuery(sql, peer, rights, overlaid, isForEdit, () -> requireTime(deadline));
        int maxValueBytes = Math.min(MAX_ANSWER_BYTES, MAX_BUFFERED_BYTES / query.buffers());
        connection.setLimit(SQLiteLimits.SQLITE_LIMIT_LENGTH, maxValueBytes);
        execute(query, deadline, true, results);
    }

    private void execute(TranslatedQuery query, Deadline deadline, boolean limited, Results results)
            throws SQLException, IOException {
        callbacks.serve(
                query,
                () -> deadline.hasPassed()
                        || mustGiveWay.getAsBoolean()
                        || Thread.currentThread().isInterrupted());
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(query.sql())) {
            results.begin(query.columns());
            copyRows(rows, query.types(), limited, results);
            results.end();
            callbacks.rest();
        } catch (SQLException e) {
            callbacks.rethrowFailure();
            switch (Sqlite.code(e)) {
                case SQLITE_INTERRUPT ->
                    throw mustGiveWay.getAsBoolean() ? QueryException.gaveWay() : deadline.exceeded();
                case SQLITE_TOOBIG, SQLITE_NOMEM ->
                    throw new QueryException(Reason.TOO_LARGE, "the query needs too much memory");
                case SQLITE_ERROR -> throw QueryException.invalid(Sqlite.reason(e));
                default -> throw e;
            }
        }
    }

    private void copyRows(ResultSet rows, List<SqlType> types, boolean limited, Results results)
            throws SQLException, IOException {
        for (long count = 1; rows.next(); count++) {
            if (limited && count > MAX_ROWS) {
                throw new QueryException(
                        Reason.TOO_LARGE, "an answer may have " + MAX_ROWS + " rows; page it with LIMIT and OFFSET");
            }
            Value[] row = new Value[types.size()];
            for (int i = 0; i < row.length; i++) {
                Object cell = rows.getObject(i + 1);
                answerBytes += cell instanceof String text ? text.length() + 3 : cell instanceof byte[] ? 50 : 8;
                if (limited && answerBytes > MAX_ANSWER_BYTES) {
                    throw new QueryException(
                            Reason.TOO_LARGE,
                            "the answers may have " + (MAX_ANSWER_BYTES >> 20) + " MiB; ask for less");
                }
                row[i] = Cells.decode(cell, types.get(i));
            }
            results.row(Arrays.asList(row));
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
