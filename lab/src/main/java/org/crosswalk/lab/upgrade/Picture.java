package org.crosswalk.lab.upgrade;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;

/** What all peers show: rows by {@code peer.table}, and holds, each of which names its transaction by its place in its log. */
record Picture(Map<String, List<List<Value>>> rows, List<String> holds) {
    static Picture of(Map<String, List<List<Value>>> rows, Map<String, List<String>> holds, UnaryOperator<String> place) {
        List<String> all = new ArrayList<>();
        holds.forEach((peer, held) -> held.forEach(id -> all.add(peer + " holds " + place.apply(id))));
        return new Picture(rows, all.stream().distinct().sorted().toList());
    }

    static String text(List<Value> row, Function<Value.Placeholder, Object> name) {
        return row.stream().map(value -> value instanceof Value.Placeholder unknown ? "?" + name.apply(unknown) : Values.text(value))
                .collect(Collectors.joining(", ", "(", ")"));
    }

    static String shortName(Value.Placeholder unknown) {
        return "%04x%c".formatted(unknown.hashCode() >>> 16, "bsnceinc".charAt((int) unknown.low() & 7));
    }

    List<String> lines(Function<Value.Placeholder, Object> name) {
        return rows.entrySet().stream().flatMap(table -> table.getValue().stream().map(row -> table.getKey() + text(row, name))).sorted().toList();
    }

    /** Each placeholder is named by the rows that it is in, and by theirs in turn. */
    List<String> shape() {
        Map<Value, Long> names = new HashMap<>();
        for (int round = 0; round < 3; round++) {
            Map<Value, Long> next = new HashMap<>();
            rows.forEach((table, all) -> all.forEach(row -> {
                for (int c = 0; c < row.size(); c++) {
                    if (row.get(c) instanceof Value.Placeholder) {
                        long hash = (table + c + text(row, names::get)).hashCode() * 0x9E3779B97F4A7C15L;
                        next.merge(row.get(c), hash ^ hash >>> 29, Long::sum);
                    }
                }
            }));
            names.putAll(next);
        }
        return lines(names::get);
    }

    boolean isLike(Picture other) {
        return other != null && holds.equals(other.holds) && shape().equals(other.shape());
    }

    boolean hasNamesOf(Picture other) {
        return lines(Object::toString).equals(other.lines(Object::toString));
    }

    /** The rows and holds that the other lacks, whatever their placeholders. */
    List<String> less(Picture other) {
        Map<String, Integer> theirs = new HashMap<>();
        other.all().forEach(line -> theirs.merge(line, 1, Integer::sum));
        return all().stream().filter(line -> theirs.merge(line, -1, Integer::sum) < 0).toList();
    }

    private List<String> all() {
        List<String> all = new ArrayList<>(lines(_ -> ""));
        all.addAll(holds);
        return all;
    }
}
