package org.crosswalk.model.api;

import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.Rights;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * One edit of a local transaction. Cells are by column position, keys are in the order of the primary key, and all
 * values are already fitted to their columns.
 */
public sealed interface Edit {
    sealed interface OfRow extends Edit {
        Table table();
    }

    /** Columns that are left out show their default. */
    record Insert(Table table, Map<Integer, Value> cells) implements OfRow {}

    /** An insert if the key is absent, else an update of the given columns. */
    record Upsert(Table table, Map<Integer, Value> cells) implements OfRow {}

    record Update(Table table, List<Value> key, Map<Integer, Value> cells) implements OfRow {}

    /** If it {@code isOnlyExpected}, the transaction is refused if an action reaches a row that no {@link Expect} names. */
    record Delete(Table table, List<Value> key, boolean isOnlyExpected) implements OfRow {
        public Delete(Table table, List<Value> key) {
            this(table, key, false);
        }
    }

    /**
     * Changes nothing, but has the transaction refused unless the row had these cells before it began.
     *
     * @param cells null if the row is to be absent
     * @param orMerge nothing is refused, but the edits of that row do not override what their author has not seen
     * @param recognisedBy unless it is null, the row must still be the one that had these values, and not a later one under its key
     * @param birth unless it is 0, the row must be the one that {@link Step.Change#came} with this, whatever its values
     */
    record Expect(
            Table table,
            List<Value> key,
            @Nullable Map<Integer, Value> cells,
            boolean orMerge,
            @Nullable Map<Integer, Value> recognisedBy,
            long birth)
            implements Edit {
        public Expect(
                Table table,
                List<Value> key,
                @Nullable Map<Integer, Value> cells,
                boolean orMerge,
                @Nullable Map<Integer, Value> recognisedBy) {
            this(table, key, cells, orMerge, recognisedBy, 0);
        }

        public Expect(Table table, List<Value> key, @Nullable Map<Integer, Value> cells) {
            this(table, key, cells, false, null);
        }

        /** The same with its cells in another form. */
        public Expect as(Table otherTable, List<Value> otherKey, UnaryOperator<Map<Integer, Value>> form) {
            return new Expect(
                    otherTable,
                    otherKey,
                    cells == null ? null : form.apply(cells),
                    orMerge,
                    recognisedBy == null ? null : form.apply(recognisedBy),
                    birth);
        }

        public Expect withBirth(long other) {
            return new Expect(table, key, cells, orMerge, recognisedBy, other);
        }
    }

    /**
     * Changes nothing, and comes last: the time in UTC at which the peer got the request, for columns whose default is the time. No
     * client sends it, and it is no part of what a repeat must have in common with its request.
     */
    record Arrival(LocalDateTime time) implements Edit {}

    /** Changes nothing, but has the transaction refused if it goes past these rights. The peer adds it after a person's edits, as it does an {@link Arrival}. */
    record Author(Rights rights) implements Edit {}

    /** Changes nothing, but is kept for the history. The peer adds it after the edits, as it does an {@link Arrival}. */
    record Reason(String text) implements Edit {}

    /**
     * Changes nothing, and stands after the edits, as a {@link Reason} does.
     *
     * @param orHold a broken key that is due to a race with another peer is settled by a hold, and not refused
     * @param more with true, no other peer shows this or a later transaction until one has come with false
     * @param keysAsOf a step after which no row may have left or come to a key that an {@link Expect} names
     * @param after the ids of the requests that it follows, oldest first. The last must have been committed
     * @param waitedMs how long ago its author has made it. Its stamp goes back by so much, if it can
     */
    record Terms(
            boolean orHold,
            @Nullable Boolean more,
            @Nullable Long keysAsOf,
            List<String> after,
            long waitedMs) implements Edit {
        public static final Terms USUAL = new Terms(false, null, null, List.of(), 0);

        public static Terms in(List<Edit> edits) {
            for (int at = edits.size() - 1; at >= 0 && !(edits.get(at) instanceof OfRow); at--) {
                if (edits.get(at) instanceof Terms terms) {
                    return terms;
                }
            }
            return USUAL;
        }
    }

    /** Takes back an own transaction, in one row or, without a table, in all. It is the only edit of its transaction. */
    record Undo(String transaction, @Nullable Table table, List<Value> key) implements Edit {}
}
