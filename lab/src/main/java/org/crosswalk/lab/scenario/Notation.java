package org.crosswalk.lab.scenario;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** Reads the values and edits that a scenario writes for one peer, and remembers what it calls that peer's placeholders. */
final class Notation {
    private final Peer peer;
    private final Map<String, Value> placeholders = new HashMap<>();

    Notation(Peer peer) {
        this.peer = peer;
    }

    Map<String, Value> placeholders() {
        return placeholders;
    }

    Table table(String name) {
        return Objects.requireNonNull(
                peer.tables().get(name.toLowerCase(Locale.ROOT)), () -> peer.name() + " has no table " + name);
    }

    static List<Integer> allColumns(Table table) {
        return IntStream.range(0, table.columns().size()).boxed().toList();
    }

    /** A constant as SQL writes it, not yet fitted to a column. */
    static Value constant(String word) {
        if (word.startsWith("'")) {
            return new Value.Text(word.substring(1, word.length() - 1).replace("''", "'"));
        }
        return switch (word) {
            case "NULL" -> Value.NULL;
            case "true", "false" -> new Value.Bool(word.equals("true"));
            default -> new Value.Decimal(new BigDecimal(word));
        };
    }

    List<Edit> edits(String text) {
        Words words = new Words(text);
        List<Edit> edits = new ArrayList<>();
        while (words.hasNext()) {
            String verb = words.next();
            Table table = table(words.next());
            do {
                edits.add(edit(verb, table, words));
            } while (words.atTuple());
        }
        return edits;
    }

    List<Value> key(Table table, Words words) {
        Map<Integer, Value> cells = cells(table, words, table.key());
        return table.key().stream().map(cells::get).toList();
    }

    private Edit edit(String verb, Table table, Words words) {
        return switch (verb) {
            case "insert" -> new Edit.Insert(table, cells(table, words, allColumns(table)));
            case "upsert" -> new Edit.Upsert(table, cells(table, words, allColumns(table)));
            case "delete" -> new Edit.Delete(table, key(table, words));
            case "update" -> {
                List<Value> key = key(table, words);
                words.skip("set");
                yield new Edit.Update(table, key, cells(table, words, List.of()));
            }
            default -> throw new IllegalArgumentException("there is no edit called " + verb);
        };
    }

    private Map<Integer, Value> cells(Table table, Words words, List<Integer> usualColumns) {
        Map<Integer, Value> cells = new LinkedHashMap<>();
        words.cells(table, usualColumns)
                .forEach((column, word) -> cells.put(
                        column,
                        word.startsWith("?")
                                ? Objects.requireNonNull(
                                        placeholders.get(word), () -> word + " has not been shown here")
                                : table.columns().get(column).type().fit(constant(word))));
        return cells;
    }
}
