package org.crosswalk.protocol;

import java.util.List;
import org.crosswalk.network.Table;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** One atomic change of the visible tables. Steps are numbered from 1, without gaps, and name each row once. */
public record Step(long number, List<String> transactions, List<Change> changes) {
    /** {@code row} has every column, or is null for a removed row. */
    public record Change(
            Table table, List<Value> key, @Nullable List<Value> row) {
        public Change {
            row = table.widen(row);
        }
    }
}
