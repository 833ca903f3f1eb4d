package org.crosswalk.lab.properties;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** Writes what is played as the sentences of a scenario. */
final class Transcript {
    private final List<String> lines = new ArrayList<>();
    private final List<Value> placeholders = new ArrayList<>();
    private int commits;

    void add(String peer, List<Edit> edits, Reading before) {
        int known = placeholders.size();
        String sentence = edits.getFirst() instanceof Edit.Undo
                ? "undoes e" + commits
                : "commits e" + ++commits + ": "
                        + edits.stream().map(this::phrase).collect(joining("; "));
        if (placeholders.size() > known) {
            shown(before, peer).toList().forEach(lines::add);
        }
        lines.add(peer + " " + sentence);
        lines.add("things settle");
    }

    /** Ends with a finding and with the tables that it was made in, as comments. */
    String endingWith(String finding, Reading reading) {
        Stream<String> tables =
                reading.rows().keySet().stream().map(RowName::peer).distinct().flatMap(peer -> shown(reading, peer));
        return Stream.concat(
                        lines.stream(),
                        Stream.concat(Stream.of(finding), tables).map(line -> "# " + line))
                .collect(joining("\n", "", "\n"));
    }

    private Stream<String> shown(Reading reading, String peer) {
        return reading.rows().keySet().stream()
                .filter(row -> row.peer().equals(peer))
                .map(row -> row.table().name())
                .distinct()
                .map(table -> reading.in(peer, table).stream()
                        .map(row -> tuple(reading.actual().getOrDefault(row, List.of())))
                        .collect(joining(" ", peer + " shows " + table + ": ", "")));
    }

    private String phrase(Edit edit) {
        return switch (edit) {
            case Edit.Insert(Table table, var cells) -> "insert " + table.name() + " " + cells(table, cells);
            case Edit.Update(Table table, var key, var cells) ->
                "update " + table.name() + " " + tuple(key) + " set " + cells(table, cells);
            case Edit.Delete(Table table, var key, var _) -> "delete " + table.name() + " " + tuple(key);
            default -> throw new IllegalArgumentException(edit.toString());
        };
    }

    private String cells(Table table, Map<Integer, Value> cells) {
        return cells.entrySet().stream()
                .map(cell -> table.columns().get(cell.getKey()).name() + ": " + text(cell.getValue()))
                .collect(joining(", ", "(", ")"));
    }

    private String tuple(List<Value> values) {
        return values.stream().map(this::text).collect(joining(", ", "(", ")"));
    }

    private String text(Value value) {
        if (!(value instanceof Value.Placeholder)) {
            return Values.text(value);
        }
        if (!placeholders.contains(value)) {
            placeholders.add(value);
        }
        return "?p" + placeholders.indexOf(value);
    }
}
