package org.crosswalk.lab.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Draws a campus's edits, and says what its exams are by any choice of its transactions. It knows a row by its identity, and not by its key. */
final class Register {
    private record Write(int txn, int column, Object value) {}

    private static final class Entity {
        final List<Write> writes = new ArrayList<>();
        int deletedBy = -1;

        @Nullable
        Object get(int column, IntPredicate counts) {
            return writes.reversed().stream()
                    .filter(write -> write.column == column && counts.test(write.txn))
                    .map(Write::value)
                    .findFirst()
                    .orElse(null);
        }

        Value value(int column, IntPredicate counts) {
            return switch (get(column, counts)) {
                case Entity parent -> parent.value(0, counts);
                case Value value -> value;
                case null, default -> new Value.Text("of a held insert");
            };
        }

        boolean exists(IntPredicate counts) {
            return counts.test(writes.getFirst().txn) && (deletedBy < 0 || !counts.test(deletedBy));
        }
    }

    static final String SCHEMA = """
        CREATE TABLE student (id INTEGER PRIMARY KEY, name INTEGER);
        CREATE TABLE module (id INTEGER PRIMARY KEY, code INTEGER NOT NULL UNIQUE, title INTEGER, credits INTEGER);
        CREATE TABLE result (student INTEGER REFERENCES student ON UPDATE CASCADE, module INTEGER REFERENCES module ON UPDATE CASCADE,
          grade INTEGER, room INTEGER, PRIMARY KEY (student, module));
        """;

    private final Network network;
    private final Random random;
    private final Map<String, List<Entity>> tables =
            Map.of("student", new ArrayList<>(), "module", new ArrayList<>(), "result", new ArrayList<>());
    private int txn = -1;
    private int lastUndo = -1;
    private int lastValue;

    Register(Network network, Random random) {
        this.network = network;
        this.random = random;
    }

    /** They are numbered from 0. A negative grade is a bad one. */
    List<Edit> nextTransaction() {
        List<Edit> edits = new ArrayList<>();
        if (++txn == 0) {
            for (int i = 0; i < 2; i++) {
                edits.add(insert("student", fresh(), fresh()));
                edits.add(insert("module", fresh(), fresh(), fresh(), fresh()));
            }
        }
        for (int size = edits.size() + 1 + random.nextInt(2); edits.size() < size; ) {
            if (draw() instanceof Edit edit) {
                edits.add(edit);
            }
        }
        return edits;
    }

    /** Now and then it takes an undo of the last transaction as the next one, if that has only updated. It says whether it has. */
    boolean nextIsAnUndo() {
        List<Entity> rows = tables.values().stream().flatMap(List::stream).toList();
        if (txn == lastUndo
                || random.nextInt(5) > 0
                || rows.stream().anyMatch(row -> row.deletedBy == txn || row.writes.getFirst().txn == txn)) {
            return false;
        }
        int undone = txn;
        lastUndo = ++txn;
        for (Entity row : rows) {
            row.writes.addAll(row.writes.stream()
                    .filter(write -> write.txn == undone)
                    .map(write -> new Write(
                            txn, write.column, Objects.requireNonNull(row.get(write.column, other -> other < undone))))
                    .toList());
        }
        return true;
    }

    private @Nullable Edit draw() {
        Entity student = pick("student");
        Entity module = pick("module");
        int dice = random.nextInt(16);
        if (live("result").size() < 2 || dice < 2) {
            return isFree(student, module) ? insert("result", student, module, grade(), fresh()) : null;
        }
        Entity result = pick("result");
        return switch (dice) {
            case 2 -> insert("student", fresh(), fresh());
            case 3, 4 -> update("student", student, dice - 3, fresh());
            case 5, 6, 7, 8 -> update("module", module, dice - 5, fresh());
            case 9 -> isFree(result.get(0, _ -> true), module) ? update("result", result, 1, module) : null;
            case 10 -> update("result", result, 3, random.nextBoolean() ? fresh() : Value.NULL);
            case 11 -> {
                result.deletedBy = txn;
                yield new Edit.Delete(table("result"), key("result", result));
            }
            default -> update("result", result, 2, grade());
        };
    }

    /** Whether these are the exams. Each has its student's id and name, its course's code, title and credits, its grade and its room. */
    boolean hasExams(List<List<Value>> exams, IntPredicate counts) {
        List<Entity> results = tables.getOrDefault("result", List.of()).stream()
                .filter(result -> result.exists(counts))
                .toList();
        return results.size() == exams.size()
                && results.stream().allMatch(result -> exams.stream().anyMatch(exam -> is(exam, result, counts)));
    }

    /** A later edit of a course does nothing to an exam that only a hold keeps in it. */
    private boolean is(List<Value> exam, Entity result, IntPredicate counts) {
        boolean isOnlyKept = result.deletedBy >= 0
                || result.writes.stream().anyMatch(write -> write.column == 1 && !counts.test(write.txn));
        return result.get(0, counts) instanceof Entity student
                && result.get(1, counts) instanceof Entity module
                && exam.subList(0, 2).equals(List.of(student.value(0, counts), student.value(1, counts)))
                && exam.subList(5, 7).equals(List.of(result.value(2, counts), result.value(3, counts)))
                && IntStream.rangeClosed(1, 3)
                        .allMatch(column -> exam.get(column + 1).equals(module.value(column, counts))
                                || module.writes.stream()
                                        .anyMatch(write -> write.value.equals(exam.get(column + 1))
                                                && counts.test(write.txn)
                                                && isOnlyKept));
    }

    private boolean isFree(@Nullable Object student, Entity module) {
        return live("result").stream()
                .noneMatch(result ->
                        Objects.equals(result.get(0, _ -> true), student) && result.get(1, _ -> true) == module);
    }

    private Edit insert(String table, Object... values) {
        Entity row = new Entity();
        Map<Integer, Value> cells = new TreeMap<>();
        for (int column = 0; column < values.length; column++) {
            row.writes.add(new Write(txn, column, values[column]));
            cells.put(column, row.value(column, _ -> true));
        }
        tables.getOrDefault(table, List.of()).add(row);
        return new Edit.Insert(table(table), cells);
    }

    private Edit update(String table, Entity row, int column, Object value) {
        List<Value> key = key(table, row);
        row.writes.add(new Write(txn, column, value));
        return new Edit.Update(table(table), key, Map.of(column, row.value(column, _ -> true)));
    }

    private List<Value> key(String table, Entity row) {
        return table(table).key().stream()
                .map(column -> row.value(column, _ -> true))
                .toList();
    }

    private Table table(String name) {
        return Networks.table(network, "home", name);
    }

    private List<Entity> live(String table) {
        return tables.getOrDefault(table, List.of()).stream()
                .filter(row -> row.exists(_ -> true))
                .toList();
    }

    private Entity pick(String table) {
        return live(table).get(random.nextInt(live(table).size()));
    }

    private Value grade() {
        return new Value.Int(random.nextInt(3) == 0 ? - ++lastValue : ++lastValue);
    }

    private Value fresh() {
        return new Value.Int(++lastValue);
    }
}
