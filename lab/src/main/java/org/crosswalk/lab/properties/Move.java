package org.crosswalk.lab.properties;

import java.util.List;
import java.util.Map;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** One edit, in the terms of a {@link Reading}. An undo takes back the move before it, and has that one's row. */
record Move(Kind kind, RowName row, Map<Integer, Value> cells) {
    enum Kind {
        INSERT,
        UPDATE,
        DELETE,
        UNDO,
        /** See {@link Renaming}. */
        RENAME
    }

    boolean names(RowName.Cell cell) {
        return row.equals(cell.row()) && cells.containsKey(cell.column());
    }

    boolean inserts() {
        return kind == Kind.INSERT || cells.containsKey(row.table().columns().size());
    }

    boolean clears() {
        return kind == Kind.UPDATE && cells.containsValue(Value.NULL);
    }

    /** Whether it sets a column that a join or a filter may read. */
    boolean reroutes() {
        List<Table.Column> columns = row.table().columns();
        return kind == Kind.UPDATE
                && cells.keySet().stream()
                        .anyMatch(column ->
                                column < columns.size() && columns.get(column).notNull());
    }

    boolean takesAway() {
        return kind == Kind.DELETE || clears();
    }

    /** Whether it means the same in the transaction of an earlier move. What is entered and taken away at once replaces nothing elsewhere. */
    boolean mayFollowAtOnce(Move earlier) {
        return kind != Kind.UNDO
                && earlier.kind != Kind.UNDO
                && row.peer().equals(earlier.row.peer())
                && !(kind == Kind.RENAME && earlier.kind == Kind.INSERT && row.equals(earlier.row))
                && (!takesAway() || earlier.kind == Kind.RENAME || earlier.takesAway());
    }

    /** Whether it is a valid edit of these tables that changes them. */
    boolean fits(Reading reading) {
        for (Table.ForeignKey key : row.table().foreignKeys()) {
            Value value = cells.get(key.columns().getFirst());
            if (value != null && reading.parent(row.peer(), key, value) == null) {
                return false;
            }
        }
        List<Value> now = reading.rows().get(row);
        return switch (kind) {
            case INSERT -> now == null;
            case UPDATE, RENAME ->
                now != null
                        && cells.entrySet().stream()
                                .noneMatch(cell -> now.get(cell.getKey()).equals(cell.getValue()));
            case DELETE -> now != null;
            case UNDO -> true;
        };
    }
}
