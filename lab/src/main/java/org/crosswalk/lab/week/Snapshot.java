package org.crosswalk.lab.week;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.core.engine.PeerEngine;
import org.crosswalk.lab.costs.Bench;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.jspecify.annotations.Nullable;

/** The tables and holds of engines without a host at one moment, copied into SQLite so that they can be queried. */
final class Snapshot implements Tables, AutoCloseable {
    private final List<Connection> databases = new ArrayList<>();
    private final List<Map<String, JsonNode>> holds = new ArrayList<>();

    Snapshot(Consortium consortium, Network network, Bench bench) throws SQLException {
        for (Campus campus : consortium.campuses()) {
            PeerEngine engine = bench.engine(campus.name());
            databases.add(DriverManager.getConnection("jdbc:sqlite::memory:"));
            databases.getLast().setAutoCommit(false);
            for (Table table : network.peer(campus.name()).tables().values()) {
                copy(table, engine, databases.getLast());
            }
            holds.add(new HashMap<>());
            for (Hold hold : engine.held(null, Integer.MAX_VALUE)) {
                ObjectNode json = Peers.JSON.createObjectNode().put("transaction", hold.transaction());
                holds.getLast()
                        .put(
                                hold.transaction(),
                                json.put("reason", hold.reason()).put("message", hold.message()));
            }
        }
    }

    private static void copy(Table table, PeerEngine engine, Connection database) throws SQLException {
        try (Statement statement = database.createStatement()) {
            statement.execute("CREATE TABLE " + table.name() + names(table, table.keptColumns()));
            for (List<Integer> key : Stream.concat(Stream.of(table.key()), table.uniques().stream())
                    .toList()) {
                statement.execute("CREATE INDEX \"%1$s%2$s\" ON %1$s%2$s".formatted(table.name(), names(table, key)));
            }
        }
        String marks = String.join(", ", Collections.nCopies(table.columns().size(), "?"));
        try (PreparedStatement insert =
                database.prepareStatement("INSERT INTO " + table.name() + " VALUES (" + marks + ")")) {
            for (Step.Change change : engine.rows(table, null, Integer.MAX_VALUE)) {
                List<Value> row = requireNonNull(change.row());
                for (int column = 0; column < row.size(); column++) {
                    insert.setObject(column + 1, stored(row.get(column)));
                }
                insert.addBatch();
            }
            insert.executeBatch();
        }
    }

    private static String names(Table table, List<Integer> columns) {
        return columns.stream()
                .map(column -> table.columns().get(column).name())
                .collect(Collectors.joining(", ", " (", ")"));
    }

    private static @Nullable Object stored(Value value) {
        return switch (value) {
            case Value.Null _ -> null;
            case Value.Placeholder placeholder -> HexFormat.of().parseHex(Values.hex(placeholder));
            case Value.Int(long number) -> number;
            case Value.Decimal(var number) -> number.doubleValue();
            default -> Values.plain(value);
        };
    }

    @Override
    public JsonNode query(int campus, String sql) throws IOException {
        ObjectNode result = Peers.JSON.createObjectNode();
        ArrayNode columns = result.putArray("columns");
        ArrayNode rows = result.putArray("rows");
        try (Statement statement = databases.get(campus).createStatement();
                ResultSet found = statement.executeQuery(sql)) {
            for (int column = 1; column <= found.getMetaData().getColumnCount(); column++) {
                columns.add(found.getMetaData().getColumnName(column));
            }
            while (found.next()) {
                ArrayNode row = rows.addArray();
                for (int column = 1; column <= columns.size(); column++) {
                    add(row, found.getObject(column));
                }
            }
        } catch (SQLException problem) {
            throw new IOException(sql + ": " + problem.getMessage(), problem);
        }
        return result;
    }

    private static void add(ArrayNode row, @Nullable Object stored) {
        switch (stored) {
            case null -> row.addNull();
            case byte[] placeholder ->
                row.addObject().put("placeholder", HexFormat.of().formatHex(placeholder));
            case Double number -> row.add(number);
            case Number number -> row.add(number.longValue());
            default -> row.add(stored.toString());
        }
    }

    @Override
    public Map<String, JsonNode> held(int campus) {
        return holds.get(campus);
    }

    @Override
    public void close() throws SQLException {
        for (Connection database : databases) {
            database.close();
        }
    }
}
