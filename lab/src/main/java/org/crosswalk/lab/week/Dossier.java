package org.crosswalk.lab.week;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.crosswalk.client.PeerClient;
import org.crosswalk.json.ValueJson;
import org.crosswalk.lab.faults.Mirror;
import org.crosswalk.lab.sim.Constraints;
import org.crosswalk.network.Peer;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Step;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;

/**
 * All that one peer showed: its tables at the start, each step, and a fingerprint of each read. A read must equal the
 * tables after some step, and no earlier one than the stream had told of, so what holds for the steps holds for the reads.
 */
final class Dossier {
    private record Read(int stepsBefore, long fingerprint) {}

    private static final ObjectReader JSON = Peers.JSON.reader(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
    private static final Duration READ_LIMIT = Duration.ofSeconds(60);

    final Campus campus;

    private final Peer peer;
    private final PeerClient client;
    private final List<byte[]> steps = new ArrayList<>();
    private final List<Read> reads = new ArrayList<>();
    private List<Step.Change> start = List.of();

    Dossier(Campus campus, Peer peer, PeerClient client) {
        this.campus = campus;
        this.peer = peer;
        this.client = client.withTimeout(READ_LIMIT);
    }

    void begin() throws IOException {
        start = query();
    }

    void read() throws IOException {
        Read read = new Read(
                steps(), query().stream().mapToLong(Mirror::fingerprint).sum());
        synchronized (this) {
            reads.add(read);
        }
    }

    synchronized void step(byte[] json) {
        steps.add(json);
    }

    synchronized int steps() {
        return steps.size();
    }

    synchronized int reads() {
        return reads.size();
    }

    /** Judges the schema and the reads. Returns, for each exam, the steps that changed its grade, made it or removed it. */
    synchronized Map<GradeEdits.Exam, List<Integer>> replay(Consumer<Breach> found) throws IOException {
        Mirror mirror = new Mirror(peer);
        mirror.apply(start).forEach(rule -> found.accept(new Breach(Breach.Kind.CONSTRAINT, "at the start, " + rule)));
        Map<Long, Integer> lastStepWith = new HashMap<>(Map.of(mirror.fingerprint(), 0));
        Map<GradeEdits.Exam, List<Integer>> history = new HashMap<>();
        for (int index = 0; index < steps.size(); index++) {
            int number = index + 1;
            List<Step.Change> changes = changes(JSON.readTree(steps.get(index)));
            Map<GradeEdits.Exam, Value> before = grades(mirror, changes);
            mirror.apply(changes)
                    .forEach(rule ->
                            found.accept(new Breach(Breach.Kind.CONSTRAINT, "after step " + number + ", " + rule)));
            Map<GradeEdits.Exam, Value> after = grades(mirror, changes);
            before.keySet().forEach(exam -> after.putIfAbsent(exam, Value.NULL));
            after.forEach((exam, grade) -> {
                if (!grade.equals(before.get(exam))) {
                    history.computeIfAbsent(exam, _ -> new ArrayList<>(1)).add(number);
                }
            });
            lastStepWith.put(mirror.fingerprint(), number);
        }
        for (Read read : reads) {
            if (lastStepWith.getOrDefault(read.fingerprint(), -1) < read.stepsBefore()) {
                found.accept(new Breach(
                        Breach.Kind.READ,
                        "%s: a read begun after step %d of %d gave the tables of step %s"
                                .formatted(
                                        peer.name(),
                                        read.stepsBefore(),
                                        steps.size(),
                                        lastStepWith.get(read.fingerprint()))));
            }
        }
        return history;
    }

    /** The grades that the mirror has just now under the keys of these changes. */
    private Map<GradeEdits.Exam, Value> grades(Mirror mirror, List<Step.Change> changes) {
        Family.Words words = campus.family().words();
        Map<GradeEdits.Exam, Value> grades = new HashMap<>();
        for (Step.Change change : changes) {
            List<Value> row =
                    change.table().name().equals(words.exam()) ? mirror.row(words.exam(), change.key()) : null;
            if (row != null) {
                String student = naturalKey(
                        mirror, words.student(), words.number(), change.key().getFirst());
                String course = naturalKey(
                        mirror, words.course(), words.code(), change.key().getLast());
                grades.put(
                        new GradeEdits.Exam(student, course),
                        row.get(change.table().position(words.grade())));
            }
        }
        return grades;
    }

    private String naturalKey(Mirror mirror, String table, String column, Value key) {
        List<Value> row = mirror.row(table, List.of(key));
        return row != null && row.get(table(table).position(column)) instanceof Value.Text(String text)
                ? text
                : Values.text(key);
    }

    private List<Step.Change> query() throws IOException {
        List<Table> tables = List.copyOf(peer.tables().values());
        JsonNode results = client.query(
                tables.stream().map(table -> "SELECT * FROM " + table.name()).toList());
        List<Step.Change> rows = new ArrayList<>();
        for (int index = 0; index < tables.size(); index++) {
            Table table = tables.get(index);
            for (JsonNode cells : results.required(index).required("rows")) {
                List<Value> row = row(table, cells);
                rows.add(new Step.Change(table, Constraints.project(row, table.key()), row));
            }
        }
        return rows;
    }

    private List<Step.Change> changes(JsonNode step) throws IOException {
        List<Step.Change> changes = new ArrayList<>();
        for (JsonNode change : step.required("changes")) {
            Table table = table(change.required("table").asText());
            JsonNode row = change.required("row");
            changes.add(new Step.Change(
                    table, cells(table, table.key(), change.required("key")), row.isNull() ? null : row(table, row)));
        }
        return changes;
    }

    private static List<Value> row(Table table, JsonNode cells) throws IOException {
        return cells(table, IntStream.range(0, table.columns().size()).boxed().toList(), cells);
    }

    private static List<Value> cells(Table table, List<Integer> positions, JsonNode cells) throws IOException {
        List<Value> values = new ArrayList<>(positions.size());
        for (int position : positions) {
            Table.Column column = table.columns().get(position);
            try (JsonParser in =
                    (cells.isArray() ? cells.required(position) : cells.required(column.name())).traverse()) {
                in.nextToken();
                values.add(ValueJson.read(in, column.type()));
            }
        }
        return values;
    }

    private Table table(String name) {
        return Objects.requireNonNull(peer.tables().get(name));
    }
}
