package org.crosswalk.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Goes through all of a peer's rows, a few at a time, with parents before their children. */
public final class RowWalk {
    private static final int ROWS_AT_A_TIME = 500;

    private final Rows rows;
    private final Deque<RowId> kinds = new ArrayDeque<>();
    private @Nullable RowId last;

    public RowWalk(Exchange.Parts parts) {
        rows = parts.rows();
        kinds.add(new RowId(RowId.Kind.ALIAS, 0, List.of()));
        parts.catalogue()
                .parentsFirst(parts.catalogue().peer(parts.policy().self()))
                .forEach(table -> kinds.add(RowId.of(table, List.of())));
        kinds.add(new RowId(RowId.Kind.HOLDER, 0, List.of()));
    }

    public boolean isDone() {
        return kinds.isEmpty();
    }

    /** Empty only at the end. The rows are good for this turn. */
    public List<Row> next() {
        List<Row> found = new ArrayList<>();
        while (found.size() < ROWS_AT_A_TIME && !isDone()) {
            int wanted = ROWS_AT_A_TIME - found.size();
            List<Row> page = rows.page(kinds.element().kind(), kinds.element().owner(), last, wanted);
            found.addAll(page);
            last = page.size() < wanted ? null : page.getLast().id;
            if (last == null) {
                kinds.remove();
            }
        }
        return found;
    }
}
