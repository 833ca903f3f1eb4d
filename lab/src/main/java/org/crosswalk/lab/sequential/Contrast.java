package org.crosswalk.lab.sequential;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.crosswalk.lab.sim.Constraints;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Says how two collections differ. */
public final class Contrast {
    private static final int MOST_NAMED = 4;

    private Contrast() {}

    /** Empty if they are equal. */
    public static Optional<String> of(String what, Set<?> expected, Set<?> actual) {
        return expected.equals(actual)
                ? Optional.empty()
                : Optional.of(what + ":" + some("expected", expected, actual) + some("actual", actual, expected));
    }

    /** A text for each row, so that it can be compared and printed. */
    public static Set<String> rows(Tables tables) {
        Set<String> rows = new TreeSet<>();
        for (String table : tables.peer().tables().keySet()) {
            tables.rows(table).values().forEach(row -> rows.add(table + Constraints.text(row)));
        }
        return rows;
    }

    public static String row(@Nullable List<Value> row) {
        return row == null ? "no row" : Constraints.text(row);
    }

    private static String some(String side, Set<?> these, Set<?> others) {
        return Sets.difference(these, others).stream()
                .map(only -> "\n  only " + side + ": " + only)
                .sorted()
                .limit(MOST_NAMED)
                .collect(Collectors.joining());
    }
}
