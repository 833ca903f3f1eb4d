package org.crosswalk.lab.scenario;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.crosswalk.model.network.Table;

/** The body of a sentence, read word by word. A quoted text is one word. */
final class Words {
    private static final Pattern WORD = Pattern.compile("'(?:[^']|'')*'|[():]|[^\\s(),:;]+");

    private final Deque<String> words = new ArrayDeque<>();

    Words(String text) {
        WORD.matcher(text).results().forEach(word -> words.add(word.group()));
    }

    boolean hasNext() {
        return !words.isEmpty();
    }

    String next() {
        if (words.isEmpty()) {
            throw new IllegalArgumentException("the sentence ends too early");
        }
        return words.remove();
    }

    boolean skip(String word) {
        boolean present = word.equals(words.peek());
        if (present) {
            words.remove();
        }
        return present;
    }

    boolean atTuple() {
        return "(".equals(words.peek());
    }

    List<String> tuple() {
        if (!skip("(")) {
            throw new IllegalArgumentException("expected ( before " + words.peek());
        }
        List<String> tuple = new ArrayList<>();
        while (!skip(")")) {
            tuple.add(next());
        }
        return tuple;
    }

    /** Reads "(id: 1, grade: 7)", or "(1, 7)" with one value for each of the usual columns. */
    Map<Integer, String> cells(Table table, List<Integer> usualColumns) {
        List<String> tuple = tuple();
        Map<Integer, String> cells = new LinkedHashMap<>();
        if (tuple.contains(":")) {
            for (int i = 0; i < tuple.size(); i += 3) {
                cells.put(position(table, tuple.get(i)), tuple.get(i + 2));
            }
        } else if (tuple.size() == usualColumns.size()) {
            usualColumns.forEach(column -> cells.put(column, tuple.get(cells.size())));
        } else {
            throw new IllegalArgumentException(tuple + " should have " + usualColumns.size() + " values");
        }
        return cells;
    }

    static int position(Table table, String column) {
        int position = table.position(column);
        if (position < 0) {
            throw new IllegalArgumentException(table.name() + " has no column " + column);
        }
        return position;
    }
}
