package org.crosswalk.model.api;

import java.util.List;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Weights;
import org.jspecify.annotations.Nullable;

/**
 * One atomic change of the visible tables. Steps are numbered from 1, without gaps, and name each row once.
 *
 * @param changesInParts if it is not 0, the step is too large for the heap: its lists are empty, and it is read {@link Part} by part
 */
public record Step(long number, List<String> transactions, List<Change> changes, long changesInParts) {
    /**
     * A key is not a row: rows change their keys, and a key may pass to another row. A row that goes from one key to another leaves and
     * comes with the same birth, which only rows that were made from one insert have in common.
     *
     * @param row has every column, or is null for a removed row
     * @param left a hash of the birth of the row that has left this key, or 0
     * @param came the same of the row that has come to it
     */
    public record Change(
            Table table, List<Value> key, @Nullable List<Value> row, long left, long came) {
        public Change {
            row = table.widen(row);
        }

        public Change(Table table, List<Value> key, @Nullable List<Value> row) {
            this(table, key, row, 0, 0);
        }

        public Change withBirths(long otherLeft, long otherCame) {
            return new Change(table, key, row, otherLeft, otherCame);
        }

        public int weight() {
            return Weights.ofRow(row == null ? key : row);
        }
    }

    /**
     * Some of a large step. All of its transactions come before any change.
     *
     * @param next where the next part begins, or null after the last
     */
    @SuppressWarnings("ArrayRecordComponent")
    public record Part(List<String> transactions, List<Change> changes, byte @Nullable [] next) {}

    public Step(long number, List<String> transactions, List<Change> changes) {
        this(number, transactions, changes, 0);
    }

    public boolean isInParts() {
        return changesInParts > 0;
    }

    /** How many rows it changes. */
    public long size() {
        return changes.size() + changesInParts;
    }

    /** Of what it has in the heap; at least 1. */
    public long weight() {
        return Math.max(1, changes.stream().mapToLong(Change::weight).sum());
    }
}
