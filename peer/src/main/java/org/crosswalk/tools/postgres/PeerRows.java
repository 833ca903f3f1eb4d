package org.crosswalk.tools.postgres;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.crosswalk.host.client.Answer;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.csv.Guard;
import org.crosswalk.host.csv.HeaderLookalikes;
import org.crosswalk.host.json.Json;
import org.crosswalk.host.json.ValueJson;
import org.crosswalk.host.sql.syntax.SqlText;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Reads whole rows from the peer. */
record PeerRows(RemoteTables remote) {
    private static final int KEYS_A_QUERY = 500;

    /** An entry of the history. */
    record Past(
            String transaction,
            Instant time,
            RowChange change,
            @Nullable RowKey movedFrom,
            boolean isReplacement) {}

    interface Reader {
        void read(List<RowChange> rows) throws SQLException, IOException, InterruptedException;
    }

    Map<RowKey, List<Value>> find(Collection<RowKey> keys) throws IOException {
        Map<RowKey, List<Value>> found = new HashMap<>();
        for (var ofTable : RowKey.byTable(keys).entrySet()) {
            Table table = remote.table(ofTable.getKey());
            found.putAll(find(table, table.key(), ofTable.getValue()));
        }
        return found;
    }

    /** The rows that have some of these values in these columns. */
    Map<RowKey, List<Value>> find(Table table, List<Integer> columns, List<List<Value>> values) throws IOException {
        Map<RowKey, List<Value>> found = new HashMap<>();
        for (List<List<Value>> part : Lists.partition(values, KEYS_A_QUERY)) {
            String query = "SELECT %s FROM %s WHERE (%s) IN (%s)"
                    .formatted(
                            SqlText.columns(table),
                            SqlText.name(table.name()),
                            SqlText.columns(table, columns),
                            part.stream().map(SqlText::row).collect(Collectors.joining(", ")));
            for (List<Value> cells : queryAmidParts(query).rows()) {
                List<Value> row = Streams.zip(
                                table.columns().stream(),
                                cells.stream(),
                                (column, cell) -> column.type().fitOrKeep(cell))
                        .toList();
                found.put(new RowKey(table.name(), SharedTable.pick(row, table.key())), row);
            }
        }
        return found;
    }

    private Answer queryAmidParts(String query) throws IOException {
        byte[] body = Json.bytes(out -> {
            out.writeStartObject();
            Json.writeStrings(out, "sql", List.of(query));
            out.writeEndObject();
        });
        return Answer.of(
                remote.client().send("POST", "/v1/query?parts=true", body).at("/results/0"));
    }

    /** What has happened under a key, oldest first. */
    List<Past> history(SharedTable shared, RowKey key) throws IOException {
        return history(shared, key, false);
    }

    List<Past> history(SharedTable shared, RowKey key, boolean tellsReplacements) throws IOException {
        return history(
                shared,
                Map.of(
                        "replacements",
                        String.valueOf(tellsReplacements),
                        "key",
                        new String(
                                Json.bytes(out -> ValueJson.writeKey(out, shared.table(), key.values())),
                                StandardCharsets.UTF_8)));
    }

    /** All that the transaction of an entry has done in its table. */
    List<Past> historyBeside(Past entry) throws IOException {
        return history(
                        entry.change.shared(),
                        Map.of(
                                "since",
                                entry.time.toString(),
                                "until",
                                entry.time.plusMillis(1).toString()))
                .stream()
                .filter(other -> other.transaction.equals(entry.transaction))
                .toList();
    }

    /** It tells of replacements too. */
    void historySince(SharedTable shared, long transaction, Consumer<Past> entries) throws IOException {
        Instant time = Instant.ofEpochMilli(Tau.stamp(transaction, 0).wallMs());
        history(
                shared,
                Map.of("since", time.toString(), "limit", String.valueOf(KEYS_A_QUERY), "replacements", "true"),
                entries);
    }

    private List<Past> history(SharedTable shared, Map<String, String> limits) throws IOException {
        List<Past> entries = new ArrayList<>();
        history(shared, limits, entries::add);
        return entries;
    }

    private void history(SharedTable shared, Map<String, String> limits, Consumer<Past> entries) throws IOException {
        Map<String, String> question = new HashMap<>(limits);
        question.put("table", shared.table().name());
        try {
            do {
                JsonNode page = remote.client().history(question);
                for (JsonNode entry : page.path("history")) {
                    entries.accept(new Past(
                            entry.path("transaction").asText(),
                            Instant.parse(entry.path("time").asText()),
                            new RowChange(
                                    shared,
                                    ChangeJson.row(shared, entry.path("before")),
                                    ChangeJson.row(shared, entry.path("after"))),
                            entry.has("moved_from")
                                    ? new RowKey(
                                            shared.table().name(),
                                            ChangeJson.values(shared, shared.key(), entry.path("moved_from")))
                                    : null,
                            entry.path("replacement").asBoolean()));
                }
                question.compute("after", (_, _) -> page.path("next").textValue());
            } while (question.containsKey("after"));
        } catch (ApiException e) {
            // The peer can have no row with such a key.
            if (e.status() != 400 && e.status() != 409) {
                throw e;
            }
        }
    }

    /** The transactions that support a row, and are held or are not. */
    Set<String> supportsOf(RowKey key, boolean areHeld) throws IOException {
        return remote.why(remote.table(key.table()), key.values())
                .path("existence")
                .valueStream()
                .filter(source -> source.path("state").asText().equals("held") == areHeld)
                .map(source -> source.path("transaction").asText())
                .collect(Collectors.toSet());
    }

    boolean isOwn(String transaction) {
        return transaction.startsWith(remote.peer().name() + ":");
    }

    /** Whether a transaction of this peer's own has brought a row to this key. */
    boolean wasEnteredHere(SharedTable shared, RowKey key) throws IOException {
        return history(shared, key).stream()
                .anyMatch(
                        past -> isOwn(past.transaction) && key.equals(past.change.newKey()) && !past.change.staysPut());
    }

    void scan(SharedTable shared, String activity, Reporter reporter, Reader reader)
            throws IOException, SQLException, InterruptedException {
        Table table = shared.table();
        List<String> names = Lists.transform(table.columns(), Table.Column::name);
        PeerClient.Export export = remote.client().export(table.name());
        try (CSVParser csv = CSVParser.parse(export.csv(), StandardCharsets.UTF_8, CSVFormat.RFC4180)) {
            Iterator<CSVRecord> lines = csv.iterator();
            if (!lines.next().toList().equals(names)) {
                throw new IOException("the running peer has other columns in " + table.name()
                        + " than the folder; run 'crosswalk apply'");
            }
            HeaderLookalikes lookalikes = new HeaderLookalikes(names);
            long count = 0;
            for (var parts = Iterators.partition(lines, Session.ROWS_A_FETCH); parts.hasNext(); ) {
                List<RowChange> rows = parts.next().stream()
                        .map(line -> row(shared, lookalikes.read(line.toList(), line.getRecordNumber())))
                        .map(row -> new RowChange(shared, null, row))
                        .toList();
                reader.read(rows);
                count += rows.size();
                reporter.progress(activity + " " + table.name(), count, export.rows());
            }
            if (count != export.rows()) {
                throw new IOException("the export of " + table.name() + " was cut short");
            }
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private static List<Value> row(SharedTable shared, List<String> cells) {
        return IntStream.range(0, cells.size())
                .mapToObj(i -> {
                    Value value = Guard.read(cells.get(i), null);
                    return value instanceof Value.Text(String text) ? shared.value(i, text) : value;
                })
                .toList();
    }
}
