package org.crosswalk.lab.register;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/**
 * One edit, whatever the shape of the campus that makes it.
 *
 * @param to the row's name afterwards
 */
record Act(Verb verb, Name row, Name to, Map<String, Value> cells) {
    enum Verb {
        ENTER,
        SET,
        DELETE,
        /** Gives a student or a course another code, or moves an exam. */
        RENAME,
        /** Fills in an id, or changes it. */
        ID,
        /** Begins a student's visit, or ends it. */
        ENROL
    }

    Act(Verb verb, Name row, Map<String, Value> cells) {
        this(verb, row, row, cells);
    }

    static Act rename(Name row, Name to) {
        return new Act(Verb.RENAME, row, to, Map.of());
    }

    /** Such as {@code set exam R1/LAW grade=4 remark=null}, or {@code rename student R1 R2}. */
    static Act parse(String text) {
        List<String> words = List.of(text.strip().split(" +"));
        Verb verb = Verb.valueOf(words.get(0).toUpperCase(Locale.ROOT));
        Name row = Name.parse(Kind.valueOf(words.get(1).toUpperCase(Locale.ROOT)), words.get(2));
        if (verb == Verb.RENAME) {
            return rename(row, Name.parse(row.kind(), words.get(3)));
        }
        Map<String, Value> cells = new TreeMap<>();
        for (String word : words.subList(3, words.size())) {
            String column = word.substring(0, word.indexOf('='));
            String value = word.substring(column.length() + 1);
            cells.put(
                    column,
                    value.equals("null")
                            ? Value.NULL
                            : column.equals("grade") ? new Value.Int(Long.parseLong(value)) : new Value.Text(value));
        }
        return new Act(verb, row, cells);
    }

    static String text(Map<String, Value> cells) {
        return new TreeMap<>(cells)
                .entrySet().stream()
                        .map(cell -> " " + cell.getKey() + "="
                                + (cell.getValue().isReal()
                                        ? Values.text(cell.getValue()).replace("'", "")
                                        : "null"))
                        .collect(Collectors.joining());
    }

    @Override
    public String toString() {
        return verb.name().toLowerCase(Locale.ROOT) + " " + row + (verb == Verb.RENAME ? " " + to.key() : text(cells));
    }
}
