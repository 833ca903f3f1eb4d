package org.crosswalk.engine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.exchange.Derivation;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.RowId;
import org.crosswalk.protocol.Explanation;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The contested rows in one stretch of a table. They have no index, which every edit would pay for.
 *
 * @param next the key after which to go on, unless the table has ended
 */
public record Conflicts(
        List<Explanation> rows, int searched, @Nullable List<Value> next) {
    static final int MOST_SEARCHED = 2000;
    private static final int MOST_FOUND = 25;

    static Conflicts among(List<Row> stretch, boolean isLast, Core core) {
        List<Explanation> found = new ArrayList<>();
        int searched = 0;
        while (searched < stretch.size() && found.size() < MOST_FOUND) {
            Row row = stretch.get(searched++);
            Explanation explanation = isPlain(row) ? null : explain(row.id(), core);
            if (explanation != null && explanation.isContested()) {
                found.add(explanation);
            }
        }
        boolean hasEnded = searched == stretch.size() && isLast;
        return new Conflicts(
                found,
                searched,
                hasEnded ? null : stretch.get(searched - 1).id().key());
    }

    /** A row whose placeholder has been filled in is told once, under the key that it has now. */
    private static @Nullable Explanation explain(RowId row, Core core) {
        RowId now = core.admission.resolve(row);
        return now.equals(row) || isPlain(core.rows.get(now)) ? core.admission.explain(now, Set.of()) : null;
    }

    /** Nothing can have lost in a row without a marker and with one value for each cell, and most rows are such. */
    static boolean isPlain(Row row) {
        Map<Integer, Value> values = new HashMap<>();
        List<Value> shown = row.shown();
        // What shows may have ended, and be archived, while that end is held.
        for (int column = 0; shown != null && column < shown.size(); column++) {
            values.put(column, shown.get(column));
        }
        for (Derivation next : row.derivations()) {
            Value value = next.fact().value();
            // A patch's marker may be archived, and so may its row's existence.
            if (next.isLogged() && next.fact().is(Fact.TIED)) {
                return false;
            }
            if (next.parent() == null
                    && !values.computeIfAbsent(next.fact().column(), _ -> value).equals(value)) {
                return false;
            }
        }
        return row.markers().isEmpty() && row.members().isEmpty();
    }
}
