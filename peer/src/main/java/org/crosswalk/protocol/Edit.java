package org.crosswalk.protocol;

import java.util.List;
import java.util.Map;
import org.crosswalk.network.Table;
import org.crosswalk.value.Value;

/**
 * One edit of a local transaction. Cells are by column position, keys are in the order of the primary key, and all
 * values are already fitted to their columns.
 */
public sealed interface Edit {
    Table table();

    /** Columns that are left out show their default. */
    record Insert(Table table, Map<Integer, Value> cells) implements Edit {}

    /** An insert if the key is absent, else an update of the given columns. */
    record Upsert(Table table, Map<Integer, Value> cells) implements Edit {}

    record Update(Table table, List<Value> key, Map<Integer, Value> cells) implements Edit {}

    record Delete(Table table, List<Value> key) implements Edit {}
}
