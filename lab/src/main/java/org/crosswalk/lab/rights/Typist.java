package org.crosswalk.lab.rights;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** Draws edits. Each free text is a new <i>word</i>, so that it can be followed. */
final class Typist {
    private static final Pattern WORD = Pattern.compile("word\\d{5}");
    private static final String OWN_COURSE = "seminar";

    private final Random random;
    private int lastWord = 10_000;

    Typist(Random random) {
        this.random = random;
    }

    static Stream<String> wordsIn(Object text) {
        return WORD.matcher(text.toString()).results().map(MatchResult::group);
    }

    <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** One edit, mostly of columns that its author may write. */
    List<Edit> edit(Holder author, Peer peer, Sheets seen) {
        Table table = table(peer, random.nextInt(3) == 0 ? Sheets.STUDENT : Sheets.EXAM);
        List<String> usual = author.usualColumns(table.name());
        List<String> columns = usual.isEmpty() || random.nextInt(10) == 0 ? Sheets.columnsOf(table.name()) : usual;
        List<List<Value>> keys = keys(table, seen);
        int dice = random.nextInt(100);
        if (dice < 35 || keys.isEmpty()) {
            Map<Integer, Value> cells = cells(table, columns.stream().filter(_ -> random.nextInt(5) > 0));
            cells.putAll(cells(table, table.key().stream().map(Sheets.columnsOf(table.name())::get)));
            List<Value> key = table.key().stream().map(cells::get).toList();
            return dice < 5
                    ? List.of(new Edit.Expect(table, key, null, true, null), new Edit.Upsert(table, cells))
                    : List.of(new Edit.Upsert(table, cells));
        }
        return List.of(
                dice < 43
                        ? new Edit.Delete(table, any(keys))
                        : new Edit.Update(table, any(keys), cells(table, Stream.of(any(columns)))));
    }

    /** One that the campus has no reason to refuse: a grade for an exam that the laptop was sent, or an exam under a key that nobody else uses. */
    List<Edit> carefulEdit(Peer peer, Sheets seen) {
        Table exam = table(peer, Sheets.EXAM);
        List<List<Value>> sent = new ArrayList<>(keys(exam, seen));
        sent.removeIf(key -> key.toString().contains(OWN_COURSE));
        if (!sent.isEmpty() && random.nextInt(3) > 0) {
            return List.of(new Edit.Update(exam, any(sent), cells(exam, Stream.of("grade"))));
        }
        Map<Integer, Value> cells = cells(exam, Stream.of("student", "grade"));
        cells.put(exam.position("course"), new Value.Text(OWN_COURSE + lastWord));
        return List.of(new Edit.Insert(exam, cells));
    }

    /** Of all of a transaction, or of one row. */
    Edit undo(String transaction, Peer peer, Sheets seen) {
        Table exam = table(peer, Sheets.EXAM);
        return random.nextInt(3) > 0 || keys(exam, seen).isEmpty()
                ? new Edit.Undo(transaction, null, List.of())
                : new Edit.Undo(transaction, exam, any(keys(exam, seen)));
    }

    /** Whether it ends a row, so that its key may stand for another afterwards. */
    static boolean freesAKey(Edit edit) {
        return edit instanceof Edit.Delete || changesAKey(edit);
    }

    static boolean changesAKey(Edit edit) {
        return edit instanceof Edit.Update update
                && update.table().key().containsAll(update.cells().keySet());
    }

    /** The values that it puts into a row which may be there already. */
    static Stream<Sheets.Entry> entries(Edit edit) {
        return switch (edit) {
            case Edit.Upsert(Table table, var cells) ->
                entries(table, table.key().stream().map(cells::get).toList(), cells);
            case Edit.Update(Table table, var key, var cells) -> entries(table, key, cells);
            default -> Stream.empty();
        };
    }

    private static Stream<Sheets.Entry> entries(Table table, List<Value> key, Map<Integer, Value> cells) {
        Sheets.Name row = new Sheets.Name(table.name(), key);
        return cells.entrySet().stream().map(cell -> new Sheets.Entry(row, cell.getKey(), cell.getValue()));
    }

    static String describe(Edit edit) {
        return switch (edit) {
            case Edit.Insert(Table table, var cells) -> "insert " + table.name() + cells;
            case Edit.Upsert(Table table, var cells) -> "upsert " + table.name() + cells;
            case Edit.Update(Table table, var key, var cells) -> "update " + table.name() + key + cells;
            case Edit.Delete delete -> "delete " + delete.table().name() + delete.key();
            case Edit.Undo undo -> "undo " + undo.transaction() + undo.key();
            default -> edit.getClass().getSimpleName();
        };
    }

    private static Table table(Peer peer, String name) {
        return requireNonNull(peer.tables().get(name));
    }

    private static List<List<Value>> keys(Table table, Sheets seen) {
        return seen.rows().keySet().stream()
                .filter(row -> row.table().equals(table.name()))
                .map(Sheets.Name::key)
                .toList();
    }

    private Map<Integer, Value> cells(Table table, Stream<String> columns) {
        Map<Integer, Value> cells = new TreeMap<>();
        columns.forEach(column -> cells.put(table.position(column), value(column)));
        return cells;
    }

    private Value value(String column) {
        return switch (column) {
            case "id", "student" -> new Value.Text("s" + random.nextInt(5));
            case "course" -> new Value.Text(any(List.of("C1", "C1", "C2")));
            case "card" -> new Value.Text("c" + random.nextInt(12));
            case "faculty" -> new Value.Text(any(List.of("Law", "Law", "Medicine")));
            case "state" -> new Value.Text(any(List.of("draft", "final")));
            default -> random.nextInt(12) == 0 ? Value.NULL : new Value.Text("word" + ++lastWord);
        };
    }
}
