package org.crosswalk.tools.postgres;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** A connection that commits only when told to, and passes many rows to one statement. */
final class Session implements AutoCloseable {
    static final int ROWS_A_FETCH = 2_000;

    interface Reader {
        void read(ResultSet row) throws SQLException;
    }

    interface Work<E extends Exception> {
        void run() throws SQLException, E;
    }

    interface WorkOn<T> {
        void run(List<T> some) throws SQLException;
    }

    private final Connection connection;

    Session(Database database) throws SQLException {
        // A comparison of large tables is silent for long.
        connection = database.connect(Map.of(
                "binaryTransfer", "false", "prepareThreshold", "0", "socketTimeout", "0", "tcpKeepAlive", "true"));
        // With row_security off a policy is an error, where it would make rows look deleted.
        run("""
                SET TimeZone = 'UTC'; SET row_security = off; SET jit = off; SET random_page_cost = 1.1; SET synchronous_commit = on;
                SET statement_timeout = 0; SET idle_in_transaction_session_timeout = 0; SET cursor_tuple_fraction = 1;
                SET default_transaction_isolation = 'read committed'""");
        connection.setAutoCommit(false);
    }

    void run(String sql, @Nullable Object... parameters) throws SQLException {
        try (PreparedStatement statement = prepare(sql, parameters)) {
            statement.execute();
        }
    }

    /** The rows are fetched as they are read. */
    ResultSet open(String sql, @Nullable Object... parameters) throws SQLException {
        PreparedStatement statement = prepare(sql, parameters);
        statement.setFetchSize(ROWS_A_FETCH);
        statement.closeOnCompletion();
        return statement.executeQuery();
    }

    void read(String sql, Reader reader, @Nullable Object... parameters) throws SQLException {
        try (ResultSet rows = open(sql, parameters)) {
            while (rows.next()) {
                reader.read(rows);
            }
        }
    }

    private PreparedStatement prepare(String sql, @Nullable Object... parameters) throws SQLException {
        PreparedStatement statement = connection.prepareStatement(sql);
        for (int i = 0; i < parameters.length; i++) {
            statement.setObject(i + 1, parameters[i]);
        }
        return statement;
    }

    /** The first column, without its NULLs. */
    List<String> texts(String sql, @Nullable Object... parameters) throws SQLException {
        List<String> texts = new ArrayList<>();
        read(sql, row -> Optional.ofNullable(row.getString(1)).ifPresent(texts::add), parameters);
        return texts;
    }

    /** Of a query that gives no NULLs. */
    List<List<String>> rows(String sql, @Nullable Object... parameters) throws SQLException {
        List<List<String>> rows = new ArrayList<>();
        read(
                sql,
                row -> {
                    rows.add(new ArrayList<>());
                    for (int i = 1; i <= row.getMetaData().getColumnCount(); i++) {
                        rows.getLast().add(row.getString(i));
                    }
                },
                parameters);
        return rows;
    }

    /** Of a column's default. A NULL is an empty text. */
    List<String> evaluate(String expression, int times) throws SQLException {
        return texts("SELECT concat(" + expression + ") FROM generate_series(1, ?)", times);
    }

    /** Puts a mark in the log, with this transaction. */
    void mark(String mark) throws SQLException {
        run("SELECT pg_logical_emit_message(true, ?, '')", mark);
    }

    /** Whether a value or a row is at fault, and not the connection or the statement. */
    static boolean isRefusal(SQLException e) {
        return String.valueOf(e.getSQLState()).matches("(22|23|54|P0).*");
    }

    /** Takes the work back if it fails, and gives a refusal where it throws any other failure. */
    <E extends Exception> Optional<SQLException> attempt(Work<E> work) throws SQLException, E {
        run("SAVEPOINT attempt");
        try {
            work.run();
            run("RELEASE attempt");
            return Optional.empty();
        } catch (SQLException e) {
            run("ROLLBACK TO attempt; RELEASE attempt");
            if (!isRefusal(e)) {
                throw e;
            }
            return Optional.of(e);
        }
    }

    /** Does the work for all but the items that PostgreSQL refuses, and gives those. */
    <T> List<T> attemptEach(List<T> items, WorkOn<T> work) throws SQLException {
        if (items.isEmpty() || attempt(() -> work.run(items)).isEmpty()) {
            return List.of();
        }
        if (items.size() == 1) {
            return items;
        }
        List<T> refused = new ArrayList<>(attemptEach(items.subList(0, items.size() / 2), work));
        refused.addAll(attemptEach(items.subList(items.size() / 2, items.size()), work));
        return refused;
    }

    /** The parameters of {@link SharedTable#given}, for at least one row. */
    static Object[] arrays(List<List<Value>> rows) {
        return IntStream.range(0, rows.getFirst().size())
                .mapToObj(i ->
                        rows.stream().map(row -> SharedTable.text(row.get(i))).toArray(String[]::new))
                .toArray();
    }

    /** A key that does not fit its columns finds nothing. */
    Map<RowKey, List<Value>> findInBases(Installation installation, Collection<RowKey> keys) throws SQLException {
        Map<RowKey, List<Value>> found = new HashMap<>();
        for (var table : RowKey.byTable(keys).entrySet()) {
            var _ = attemptEach(table.getValue(), some -> found.putAll(find(installation.table(table.getKey()), some)));
        }
        return found;
    }

    /** The rows of a base that have these keys. */
    Map<RowKey, List<Value>> find(SharedTable shared, List<List<Value>> keys) throws SQLException {
        Map<RowKey, List<Value>> found = new HashMap<>();
        if (!keys.isEmpty()) {
            read(
                    "SELECT %s FROM %s t JOIN %s ON %s"
                            .formatted(
                                    shared.each(shared.all(), "t.#", ", "),
                                    shared.base(),
                                    shared.given(shared.key()),
                                    shared.sameKey()),
                    result -> {
                        List<Value> row = Objects.requireNonNull(shared.row(result, 0));
                        found.put(shared.keyOf(row), row);
                    },
                    arrays(keys));
        }
        return found;
    }

    void writeBases(Collection<RowChange> changes) throws SQLException {
        for (List<RowChange> some : RowChange.byTable(changes)) {
            write(some.getFirst().shared(), some.getFirst().shared().base(), some);
        }
    }

    /** Deletes, updates and then inserts, so that a row can take a unique value from one that goes. Each row has one change. */
    void write(SharedTable shared, String relation, List<RowChange> changes) throws SQLException {
        List<List<Value>> deleted = new ArrayList<>();
        Map<List<Integer>, List<List<Value>>> updated = new HashMap<>();
        List<List<Value>> inserted = new ArrayList<>();
        for (RowChange change : changes.stream()
                .filter(change -> !change.isEmpty())
                .flatMap(RowChange::halves)
                .toList()) {
            if (change.after() == null) {
                deleted.add(change.key().values());
            } else if (change.before() == null) {
                inserted.add(change.after());
            } else {
                updated.computeIfAbsent(change.changedColumns(), _ -> new ArrayList<>())
                        .add(change.after());
            }
        }
        runFor(
                deleted,
                "DELETE FROM %s t USING %s WHERE %s".formatted(relation, shared.given(shared.key()), shared.sameKey()));
        for (var alike : updated.entrySet()) {
            List<Integer> columns = Stream.concat(shared.key().stream(), alike.getKey().stream())
                    .toList();
            runFor(
                    alike.getValue().stream()
                            .map(row -> SharedTable.pick(row, columns))
                            .toList(),
                    "UPDATE %s t SET %s FROM %s WHERE %s"
                            .formatted(
                                    relation,
                                    shared.each(alike.getKey(), "# = v.#", ", "),
                                    shared.given(columns),
                                    shared.sameKey()));
        }
        runFor(
                inserted,
                "INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT * FROM %s"
                        .formatted(relation, shared.names(shared.all()), shared.given(shared.all())));
    }

    void runFor(List<List<Value>> rows, String sql) throws SQLException {
        if (!rows.isEmpty()) {
            run(sql, arrays(rows));
        }
    }

    void commit() throws SQLException {
        connection.commit();
    }

    void rollback() throws SQLException {
        connection.rollback();
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
