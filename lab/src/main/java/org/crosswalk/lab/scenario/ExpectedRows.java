package org.crosswalk.lab.scenario;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.crosswalk.lab.sim.Constraints;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/**
 * Rows as a scenario expects them, in any order. "?" is any placeholder, and "?name" is a certain one: it stays the
 * same at that peer, and differs from those with other names in the same sentence.
 */
final class ExpectedRows {
    private final List<List<String>> rows = new ArrayList<>();

    ExpectedRows(String body) {
        Words words = new Words(body);
        if (!words.skip("nothing")) {
            do {
                rows.add(words.tuple());
            } while (words.hasNext());
        }
    }

    /** Adds the names that were new to {@code named}. */
    void requireExactly(Collection<List<Value>> actual, Map<String, Value> named) {
        if (actual.size() != rows.size() || !pair(0, new ArrayList<>(actual), Map.of(), named)) {
            throw new AssertionError("expected %s\n  actual %s%s"
                    .formatted(this, text(actual), named.isEmpty() ? "" : "\n   where " + describe(named)));
        }
    }

    boolean anyMatches(List<Value> actual, Map<String, Value> named) {
        return rows.stream().anyMatch(row -> matches(row, actual, new HashMap<>(), named));
    }

    static String text(Collection<List<Value>> rows) {
        return rows.isEmpty()
                ? "nothing"
                : rows.stream().map(Constraints::text).sorted().collect(joining(" "));
    }

    @Override
    public String toString() {
        return rows.isEmpty()
                ? "nothing"
                : rows.stream()
                        .map(row -> "(" + String.join(", ", row) + ")")
                        .sorted()
                        .collect(joining(" "));
    }

    private static String describe(Map<String, Value> named) {
        return named.entrySet().stream()
                .map(name -> name.getKey() + " = " + Values.text(name.getValue()))
                .collect(joining(", "));
    }

    /** Finds a partner among the unpaired rows for each expected row from {@code index} on. */
    private boolean pair(int index, List<List<Value>> unpaired, Map<String, Value> chosen, Map<String, Value> named) {
        if (index == rows.size()) {
            named.putAll(chosen);
            return true;
        }
        for (int i = 0; i < unpaired.size(); i++) {
            Map<String, Value> tried = new HashMap<>(chosen);
            if (matches(rows.get(index), unpaired.get(i), tried, named)) {
                List<Value> partner = unpaired.remove(i);
                if (pair(index + 1, unpaired, tried, named)) {
                    return true;
                }
                unpaired.add(i, partner);
            }
        }
        return false;
    }

    private static boolean matches(
            List<String> row, List<Value> actual, Map<String, Value> chosen, Map<String, Value> named) {
        if (row.size() != actual.size()) {
            throw new IllegalArgumentException(row + " should have " + actual.size() + " values");
        }
        for (int i = 0; i < row.size(); i++) {
            String word = row.get(i);
            Value value = actual.get(i);
            if (word.startsWith("?") ? !(value instanceof Value.Placeholder) : !same(Notation.constant(word), value)) {
                return false;
            }
            if (word.startsWith("?") && word.length() > 1) {
                chosen.putIfAbsent(word, named.getOrDefault(word, value));
                if (!value.equals(chosen.get(word))) {
                    return false;
                }
            }
        }
        return new HashSet<>(chosen.values()).size() == chosen.size();
    }

    private static boolean same(Value written, Value actual) {
        return switch (actual) {
            case Value.Int _, Value.Real _, Value.Decimal _ ->
                written instanceof Value.Decimal && Values.compare(written, actual) == 0;
            case Value.Date(var date) -> written.equals(new Value.Text(date.toString()));
            case Value.Timestamp(var time) -> written.equals(new Value.Text(time.toString()));
            default -> written.equals(actual);
        };
    }
}
