package org.crosswalk.lab.recovery;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.value.Value;

/**
 * Judges what readers see of rows that only their origins edit. Each must be in a state that it has had, never go back, not across a
 * recovery either, and show a transaction only with that one's other rows.
 */
class SheetHistory implements Observer {
    record Row(String table, List<Value> key) {}

    /** No values stand for a row that is not there. */
    private record State(List<Value> values, Map<Row, Integer> writtenWith) {}

    final List<String> breaches = new ArrayList<>();
    LongSupplier nowMs = () -> 0;

    private final Map<Row, List<State>> histories = new LinkedHashMap<>();
    /** By peer: the place in each row's history that it has reached. */
    private final Map<String, Map<Row, Integer>> reached = new HashMap<>();

    /** Before the transaction is sent. */
    void note(Map<Row, List<Value>> writes) {
        Map<Row, Integer> places = new HashMap<>();
        writes.forEach((row, values) -> {
            List<State> history =
                    histories.computeIfAbsent(row, _ -> new ArrayList<>(List.of(new State(List.of(), Map.of()))));
            places.put(row, history.size());
            history.add(new State(values, places));
        });
    }

    List<Value> latest(Row row) {
        return histories.get(row) instanceof List<State> history ? history.getLast().values : List.of();
    }

    @Override
    public void stepped(String peer, Step step, Tables tables) {
        look(peer, "a step", tables);
    }

    @Override
    public void recovered(String peer, Tables tables) {
        look(peer, "the first read", tables);
    }

    private void look(String peer, String what, Tables tables) {
        Map<Row, Integer> places = reached.computeIfAbsent(peer, _ -> new HashMap<>());
        Map<Row, Integer> needed = new HashMap<>();
        histories.forEach((row, history) -> {
            int before = places.getOrDefault(row, 0);
            int now = place(row, tables, before);
            if (now < 0) {
                now = place(row, tables, 0);
                report(peer, what, now < 0 ? "invents" : "goes back in", row, history.get(before), tables);
            }
            places.put(row, Math.max(now, 0));
            if (now > before && !history.get(now).values.isEmpty()) {
                history.get(now).writtenWith.forEach((other, place) -> needed.merge(other, place, Math::max));
            }
        });
        needed.forEach((row, least) -> {
            if (place(row, tables, least) < 0) {
                report(
                        peer,
                        what,
                        "lacks",
                        row,
                        histories.getOrDefault(row, List.of()).get(least),
                        tables);
            } else {
                places.merge(row, place(row, tables, least), Math::max);
            }
        });
    }

    void requireLatest(String peer, Tables tables) {
        histories.forEach((row, history) -> {
            if (place(row, tables, history.size() - 1) < 0) {
                report(peer, "the last read", "lacks", row, history.getLast(), tables);
            }
        });
    }

    /** The first place from this one on that fits, or -1. */
    private int place(Row row, Tables tables, int from) {
        List<State> history = histories.getOrDefault(row, List.of());
        for (int place = from; place < history.size(); place++) {
            if (history.get(place).values.equals(shown(row, tables))) {
                return place;
            }
        }
        return -1;
    }

    private static List<Value> shown(Row row, Tables tables) {
        return tables.rows(row.table).getOrDefault(row.key, List.of());
    }

    private void report(String peer, String what, String verb, Row row, State expected, Tables tables) {
        breaches.add("%d %s: %s %s %s%s: %s, and not %s"
                .formatted(nowMs.getAsLong(), peer, what, verb, row.table, row.key, shown(row, tables), expected.values)
                .replaceAll("Int\\[value=(\\d+)]", "$1"));
    }
}
