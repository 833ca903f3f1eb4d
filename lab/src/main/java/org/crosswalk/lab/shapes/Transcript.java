package org.crosswalk.lab.shapes;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** Writes what is played as the sentences of a scenario. */
final class Transcript {
    private final List<String> lines;
    private final List<Value> placeholders = new ArrayList<>();

    Transcript(List<String> opening) {
        lines = new ArrayList<>(opening);
        lines.add("");
    }

    void add(String sentence) {
        lines.add(sentence);
    }

    /** A scenario can use a placeholder only once it has been shown. */
    void introduce(Tables tables, List<Edit> edits) {
        int known = placeholders.size();
        edits.forEach(this::phrase);
        List<Value> fresh = List.copyOf(placeholders.subList(known, placeholders.size()));
        for (Table table : tables.peer().tables().values()) {
            Collection<List<Value>> rows = tables.rows(table.name()).values();
            if (rows.stream().anyMatch(row -> fresh.contains(row.getFirst()))) {
                lines.add(shows(tables.peer().name(), table, rows));
            }
        }
    }

    void commit(String peer, int number, List<Edit> edits) {
        lines.add(peer + " commits t" + number + ": "
                + edits.stream().map(this::phrase).collect(joining("; ")));
    }

    String shows(String peer, Table table, Collection<List<Value>> rows) {
        return peer + " shows " + table.name() + ": "
                + (rows.isEmpty() ? "nothing" : rows.stream().map(this::tuple).collect(joining(" ")));
    }

    @Override
    public String toString() {
        return String.join("\n", lines) + "\n";
    }

    private String phrase(Edit edit) {
        return switch (edit) {
            case Edit.Insert(Table table, var cells) -> "insert " + table.name() + " " + cells(table, cells);
            case Edit.Update(Table table, var key, var cells) ->
                "update " + table.name() + " " + tuple(key) + " set " + cells(table, cells);
            case Edit.Delete(Table table, var key, var _) -> "delete " + table.name() + " " + tuple(key);
            default -> "";
        };
    }

    private String cells(Table table, Map<Integer, Value> cells) {
        return cells.entrySet().stream()
                .map(cell -> table.columns().get(cell.getKey()).name() + ": " + named(cell.getValue()))
                .collect(joining(", ", "(", ")"));
    }

    private String tuple(List<Value> values) {
        return values.stream().map(this::named).collect(joining(", ", "(", ")"));
    }

    private String named(Value value) {
        if (value.equals(Spelling.SOME_PLACEHOLDER)) {
            return "?";
        } else if (!(value instanceof Value.Placeholder)) {
            return Values.text(value);
        }
        if (!placeholders.contains(value)) {
            placeholders.add(value);
        }
        return "?p" + placeholders.indexOf(value);
    }
}
