package org.crosswalk.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.crosswalk.plan.Relation;
import org.jspecify.annotations.Nullable;

/** Goes through all of a peer's rows, a few at a time, with parents before their children. */
public final class RowWalk {
    private static final int ROWS_AT_A_TIME = 500;

    /** A page ends with the row that passes this. What is made of it has each text several times. */
    private static final int CHARS_AT_A_TIME = 2 << 20;

    private final Rows rows;
    private final Deque<RowId> kinds = new ArrayDeque<>();
    private @Nullable RowId last;

    private boolean hasBegun;

    /** Of the texts in the current page. */
    private long chars;

    public RowWalk(Exchange.Parts parts) {
        this(parts, _ -> true);
    }

    /** Goes through some tables only, and all hidden rows. */
    public RowWalk(Exchange.Parts parts, Predicate<Relation> isChosen) {
        rows = parts.rows();
        kinds.add(new RowId(RowId.Kind.ALIAS, 0, List.of()));
        parts.catalogue().parentsFirst(parts.catalogue().peer(parts.policy().self())).stream()
                .filter(isChosen)
                .forEach(table -> kinds.add(RowId.of(table, List.of())));
        kinds.add(new RowId(RowId.Kind.HOLDER, 0, List.of()));
    }

    public boolean hasBegun() {
        return hasBegun;
    }

    public boolean isDone() {
        return kinds.isEmpty();
    }

    /** Empty only at the end. The rows are good for this turn. */
    public List<Row> next() {
        hasBegun = true;
        List<Row> found = new ArrayList<>();
        chars = 0;
        while (hasRoom(found) && !isDone()) {
            rows.scanAfter(kinds.element().kind(), kinds.element().owner(), last, row -> {
                found.add(row);
                chars += row.textChars();
                return hasRoom(found);
            });
            last = hasRoom(found) ? null : found.getLast().id;
            if (last == null) {
                kinds.remove();
            }
        }
        return found;
    }

    private boolean hasRoom(List<Row> found) {
        return found.size() < ROWS_AT_A_TIME && chars < CHARS_AT_A_TIME;
    }
}
