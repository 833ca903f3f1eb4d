package org.crosswalk.tools.postgres;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** A connection that commits only when told to, and passes many rows to one statement. */
final class Session implements AutoCloseable {
    static final int ROWS_A_FETCH = 2_000;
    private static final Pattern NUL = Pattern.compile("\\x00");
    private static final Pattern NOT_ASCII = Pattern.compile("[^\\x01-\\x7f]");

    /** A value is spelt in one way, and no limit that is meant for applications ends a session. Some versions lack some of the limits. The server frees the locks of an attach whose machine has gone within a minute. */
    static final String SETTINGS = """
            SET TimeZone = 'UTC'; SET IntervalStyle = postgres; SET extra_float_digits = 3; SET bytea_output = hex;
            SET tcp_keepalives_idle = 20; SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 4;
            SELECT set_config(name, '0', false) FROM pg_settings
            WHERE name IN ('statement_timeout', 'lock_timeout',  'idle_in_transaction_session_timeout', 'idle_session_timeout', 'transaction_timeout');
            """;

    interface Reader {
        void read(ResultSet row) throws SQLException;
    }

    interface Work<E extends Exception> {
        void run() throws SQLException, E;
    }

    interface Question<T> {
        T ask() throws SQLException;
    }

    interface WorkOn<T> {
        void run(List<T> some) throws SQLException;
    }

    private final Connection connection;
    private final boolean isUnicode;
    private final String zone;

    Session(WatchedConnections connections) throws SQLException {
        connection = connections.connect(Map.of("binaryTransfer", "false", "prepareThreshold", "0"));
        try {
            zone = ServerZone.of(connections.database());
        } catch (SQLException e) {
            connection.close();
            throw e;
        }
        // With row_security off a policy is an error, where it would make rows look deleted.
        run(SETTINGS + """
                SET row_security = off; SET jit = off; SET random_page_cost = 1.1; SET synchronous_commit = on; SET cursor_tuple_fraction = 1;
                SET default_transaction_isolation = 'read committed'""");
        isUnicode = texts("SHOW server_encoding").contains("UTF8");

        connection.setAutoCommit(false);
    }

    void run(String sql, @Nullable Object... parameters) throws SQLException {
        try (PreparedStatement statement = prepare(sql, parameters)) {
            statement.execute();
        }
    }

    /** Once for each list of parameters, without waiting in between. */
    void runEach(String sql, List<List<Object>> parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (List<Object> some : parameters) {
                for (int i = 0; i < some.size(); i++) {
                    statement.setObject(i + 1, some.get(i));
                }
                statement.addBatch();
            }
            statement.executeBatch();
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

    /** Defaults such as now() are to give what they give to applications. After a failure the caller rolls back. */
    <E extends Exception> void inZoneOfApplications(Work<E> work) throws SQLException, E {
        run("SELECT set_config('TimeZone', ?, true)", zone);
        work.run();
        run("SET LOCAL TimeZone = 'UTC'");
    }

    /** For joins of whole tables. In the hope of an early answer, the planner would read one again for each row of the other. */
    <T> T withoutNestedLoops(Question<T> question) throws SQLException {
        run("SET LOCAL enable_nestloop = off");
        T answer = question.ask();
        run("SET LOCAL enable_nestloop = on");
        return answer;
    }

    /** A column's default, so many times. A NULL is an empty text. */
    List<Value> evaluate(SharedTable shared, int position, int times) throws SQLException {
        SharedTable.Column column = shared.columns().get(position);
        String value = "(%s)::%s%s"
                .formatted(
                        column.generator(),
                        column.type(),
                        column.castType().equals("timestamp with time zone") ? " AT TIME ZONE 'UTC'" : "");
        List<Value> values = new ArrayList<>();
        inZoneOfApplications(() -> read(
                "SELECT concat(" + value + ") FROM generate_series(1, ?)",
                row -> values.add(shared.value(position, row.getString(1))),
                times));
        return values;
    }

    String json(List<Changes> commits) {
        return storable(ChangeJson.write(Lists.transform(commits, Changes::list)));
    }

    /** With the escapes of JSON for what the database's encoding may lack. */
    String storable(String text) {
        return (isUnicode ? NUL : NOT_ASCII)
                .matcher(text)
                .replaceAll(found -> "\\\\u%04x".formatted((int) found.group().charAt(0))
                        + (found.group().length() > 1
                                ? "\\\\u%04x".formatted((int) found.group().charAt(1))
                                : ""));
    }

    /** Puts a mark in the log, with this transaction. */
    void mark(String mark) throws SQLException {
        run("SELECT pg_logical_emit_message(true, ?, '')", mark);
    }

    static boolean isAboutALock(SQLException e) {
        return Set.of("55P03", "40P01").contains(String.valueOf(e.getSQLState()));
    }

    /** Takes the work back if it fails. Any failure that the session outlives is a refusal, but for a lock that could not be had. */
    <E extends Exception> Optional<SQLException> attempt(Work<E> work) throws SQLException, E {
        run("SAVEPOINT attempt");
        try {
            work.run();
            run("RELEASE attempt");
            return Optional.empty();
        } catch (SQLException e) {
            run("ROLLBACK TO attempt; RELEASE attempt");
            if (isAboutALock(e)) {
                throw e;
            }
            return Optional.of(e);
        }
    }

    /** Commits a statement that locks a table. The applications queue behind it while it waits, so it waits only for moments. */
    void commitBetweenOthersLocks(String sql) throws SQLException {
        commit();
        while (true) {
            try {
                run("SET LOCAL lock_timeout = '100ms'; " + sql);
                commit();
                return;
            } catch (SQLException e) {
                if (!isAboutALock(e)) {
                    throw e;
                }
                rollback();
                run("SELECT pg_sleep(1)");
            }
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

    Map<RowKey, List<Value>> findInBases(Installation installation, Collection<RowKey> keys) throws SQLException {
        return findIn(name -> installation.table(name).asBase(), keys);
    }

    /** A key that does not fit its columns finds nothing. */
    Map<RowKey, List<Value>> findIn(Function<String, SharedTable> tables, Collection<RowKey> keys) throws SQLException {
        Map<RowKey, List<Value>> found = new HashMap<>();
        for (var table : RowKey.byTable(keys).entrySet()) {
            SharedTable shared = tables.apply(table.getKey());
            var _ = attemptEach(table.getValue(), some -> found.putAll(findBy(shared, shared.key(), some)));
        }
        return found;
    }

    /** Refuses a key that PostgreSQL would not give back as it is, since the two sides would then know the row by different keys. */
    void requireSameSpelling(SharedTable shared, List<RowKey> keys) throws SQLException {
        if (keys.isEmpty()
                || shared.key().stream().noneMatch(i -> shared.columns().get(i).respells())) {
            return;
        }
        Set<RowKey> respelt = new HashSet<>(keys);
        read(
                "SELECT "
                        + shared.all().stream()
                                .map(i -> shared.key().contains(i)
                                        ? shared.columns().get(i).name() + "::"
                                                + shared.columns().get(i).type()
                                        : "NULL")
                                .collect(Collectors.joining(", "))
                        + " FROM " + shared.given(shared.key()),
                row -> respelt.remove(shared.keyOf(Objects.requireNonNull(shared.row(row, 0)))),
                arrays(Lists.transform(keys, RowKey::values)));
        if (!respelt.isEmpty()) {
            throw new SQLException(
                    "PostgreSQL would spell the key of "
                            + shared.describe(respelt.iterator().next()) + " otherwise",
                    "22000");
        }
    }

    /** The rows that have some of these values in these columns. */
    Map<RowKey, List<Value>> findBy(SharedTable shared, List<Integer> columns, List<List<Value>> keys)
            throws SQLException {
        Map<RowKey, List<Value>> found = new HashMap<>();
        if (!keys.isEmpty()) {
            read(
                    "SELECT %s FROM %s t JOIN %s ON %s"
                            .formatted(
                                    shared.each(shared.all(), "t.#", ", "),
                                    shared.name(),
                                    shared.given(columns),
                                    shared.each(columns, "t.# = v.#", " AND ")),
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
            // A base has no other columns to keep, so no row has to wait for the key of another.
            write(
                    some.getFirst().shared().asBase(),
                    some.stream()
                            .flatMap(change -> change.isMove()
                                    ? Stream.of(change.with(change.before(), null), change.with(null, change.after()))
                                    : Stream.of(change))
                            .toList());
        }
    }

    /** Deletes, updates, moves and then inserts, so that a row can take a key or a unique value from one that goes. */
    void write(SharedTable shared, List<RowChange> changes) throws SQLException {
        List<List<Value>> deleted = new ArrayList<>();
        Map<List<Integer>, List<RowChange>> updated = new HashMap<>();
        List<RowChange> moved = new ArrayList<>();
        List<List<Value>> inserted = new ArrayList<>();
        for (RowChange change : Iterables.filter(changes, change -> !change.isEmpty())) {
            if (change.after() == null) {
                deleted.add(change.key().values());
            } else if (change.before() == null) {
                inserted.add(change.after());
            } else if (change.isMove()) {
                moved.add(change);
            } else {
                updated.computeIfAbsent(change.changedColumns(), _ -> new ArrayList<>())
                        .add(change);
            }
        }
        delete(shared, deleted);
        for (var alike : updated.entrySet()) {
            update(shared, alike.getKey(), alike.getValue());
        }
        // In one statement, which finds no row under a key that it has just given.
        update(
                shared,
                moved.stream()
                        .flatMap(move -> move.changedColumns().stream())
                        .distinct()
                        .toList(),
                moved);
        runFor(
                inserted,
                "INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT * FROM %s"
                        .formatted(shared.name(), shared.names(shared.all()), shared.given(shared.all())));
    }

    void delete(SharedTable shared, List<List<Value>> keys) throws SQLException {
        runFor(
                keys,
                "DELETE FROM %s t USING %s WHERE %s"
                        .formatted(shared.name(), shared.given(shared.key()), shared.sameKey()));
    }

    private void update(SharedTable shared, List<Integer> columns, List<RowChange> changes) throws SQLException {
        runFor(
                changes.stream()
                        .map(change -> Stream.concat(
                                        change.key().values().stream(),
                                        SharedTable.pick(Objects.requireNonNull(change.after()), columns).stream())
                                .toList())
                        .toList(),
                "UPDATE %s t SET %s FROM %s WHERE %s"
                        .formatted(
                                shared.name(),
                                columns.stream()
                                        .map(i -> shared.columns().get(i).name() + " = v." + SharedTable.newName(i))
                                        .collect(Collectors.joining(", ")),
                                shared.given(shared.key(), columns),
                                shared.sameKey()));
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
