package org.crosswalk.host.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.host.json.Json;
import org.crosswalk.host.json.ValueJson;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Cast;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** Numbers steps and keeps the rows that they leave, as the engine does. */
final class FakeEngine implements Feed {
    static final Peer NORTH =
            NetworkReader.read(Path.of("src/test/resources/networks/registry")).peer("north");

    private final List<Step> steps = new ArrayList<>();
    private final Map<String, NavigableMap<List<Value>, Step.Change>> rows = new HashMap<>();
    volatile long forgotten;
    final AtomicInteger pagesRead = new AtomicInteger();
    volatile Runnable betweenPages = () -> {};

    /** Cells are texts that are cast to their columns, but {@code ?7} is placeholder 7, and {@code -} is NULL. */
    static Step.Change put(String tableName, Object... cells) {
        Table table = NORTH.tables().get(tableName);
        List<Value> row = new ArrayList<>();
        for (Table.Column column : table.columns()) {
            String text = row.size() < cells.length ? cells[row.size()].toString() : "-";
            row.add(
                    text.equals("-")
                            ? Value.NULL
                            : text.startsWith("?")
                                    ? new Value.Placeholder(0, Long.parseLong(text.substring(1)))
                                    : new Cast(new Expression.Literal(new Value.Text(text)), column.type())
                                            .evaluate(new Value[0]));
        }
        return new Step.Change(table, table.key().stream().map(row::get).toList(), row);
    }

    static Step.Change remove(String table, Object... cells) {
        Step.Change row = put(table, cells);
        return new Step.Change(row.table(), row.key(), null);
    }

    /** The rows of all the answers as JSON, with a space between answers. The column names come first if asked for. */
    static String ask(SqlTables tables, boolean withColumns, String... statements) {
        return new String(
                Json.bytes(out -> tables.query(List.of(statements), List.of(), null, json(out, withColumns))), UTF_8);
    }

    static String ask(SqlTables tables, String... statements) {
        return ask(tables, false, statements);
    }

    SqlTables open(Path folder) {
        return open(folder, NORTH, 1, Duration.ofSeconds(30));
    }

    SqlTables open(Path folder, Peer peer, long series, Duration timeLimit) {
        try {
            return new SqlTables(folder, peer, series, lastStep(), this, Duration.ofMillis(100), timeLimit);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    synchronized List<Step> step(Step.Change... changes) {
        for (Step.Change change : changes) {
            table(change.table()).compute(change.key(), (_, _) -> change.row() == null ? null : change);
        }
        steps.add(new Step(steps.size() + 1, List.of(), List.of(changes)));
        return List.of(steps.getLast());
    }

    @Override
    public synchronized long lastStep() {
        return steps.size();
    }

    @Override
    public synchronized Optional<List<Step>> steps(long after, int limit) {
        int end = (int) Math.min(steps.size(), after + limit);
        return after < forgotten ? Optional.empty() : Optional.of(List.copyOf(steps.subList((int) after, end)));
    }

    @Override
    public Optional<Step.Part> part(long step, byte[] place) {
        return Optional.empty();
    }

    @Override
    public synchronized List<Step.Change> rows(Table table, List<Value> afterKey, int limit) {
        betweenPages.run();
        pagesRead.incrementAndGet();
        return (afterKey == null ? table(table) : table(table).tailMap(afterKey, false))
                .values().stream().limit(limit).toList();
    }

    private NavigableMap<List<Value>, Step.Change> table(Table table) {
        return rows.computeIfAbsent(
                table.name(),
                _ -> new TreeMap<>(
                        (a, b) -> Arrays.compare(a.toArray(Value[]::new), b.toArray(Value[]::new), Values::compare)));
    }

    private static Results json(JsonGenerator out, boolean withColumns) {
        return new Results() {
            @Override
            public void begin(List<String> columns) throws IOException {
                out.writeStartArray();
                if (withColumns) {
                    out.writeArray(columns.toArray(String[]::new), 0, columns.size());
                }
            }

            @Override
            public void row(List<Value> row) throws IOException {
                out.writeStartArray();
                for (Value value : row) {
                    ValueJson.write(out, value);
                }
                out.writeEndArray();
            }

            @Override
            public void end() throws IOException {
                out.writeEndArray();
            }
        };
    }
}
