package org.crosswalk.core.request;

import java.util.List;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** The peer's tables as they are just before a transaction, or one of its edits. */
@FunctionalInterface
public interface VisibleRows {
    /** The row with all its columns, or null if none has this key. */
    @Nullable
    List<Value> get(Table table, List<Value> key);
}
