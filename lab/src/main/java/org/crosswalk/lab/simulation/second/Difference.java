package org.crosswalk.lab.simulation.second;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.crosswalk.lab.reference.Meaning;
import org.crosswalk.lab.sequential.Contrast;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.protocol.Hold;
import org.crosswalk.value.Value;

/** Compares a peer's tables with the reference's. */
final class Difference {
    private Difference() {}

    /** One line for each row that differs; empty if none does. */
    static String between(Meaning expected, Tables actual) {
        StringBuilder text = new StringBuilder();
        expected.tables().forEach((table, rows) -> {
            Set<List<Value>> keys = new LinkedHashSet<>(rows.keySet());
            keys.addAll(actual.rows(table).keySet());
            for (List<Value> key : keys) {
                List<Value> shown = actual.rows(table).get(key);
                if (!Objects.equals(rows.get(key), shown)) {
                    text.append("\n  %s: expected %s, actual %s"
                            .formatted(table, Contrast.row(rows.get(key)), Contrast.row(shown)));
                }
            }
        });
        return text.toString();
    }

    /** The same, and one more line if other transactions are held. */
    static String between(Meaning expected, Tables actual, List<Hold> holds) {
        Map<String, String> held = new TreeMap<>();
        holds.forEach(hold -> held.put(hold.transaction(), hold.reason()));
        return held.keySet().equals(expected.held())
                ? between(expected, actual)
                : between(expected, actual) + "\n  held: expected %s, actual %s".formatted(expected.held(), held);
    }
}
