package org.crosswalk.tools.postgres;

import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.crosswalk.model.value.Value;

/** Some state of the shared tables. */
interface RowSource {
    /** Leaves out the keys that have no row. */
    Map<RowKey, List<Value>> find(Collection<RowKey> keys) throws SQLException;

    /** The state that these changes would make of it. */
    default RowSource after(Changes changes) {
        return keys -> {
            var before = find(keys.stream()
                    .map(key -> changes.to(key) instanceof RowChange change ? change.key() : key)
                    .collect(Collectors.toSet()));
            Map<RowKey, List<Value>> rows = new HashMap<>();
            for (RowKey key : keys) {
                List<Value> row = changes.to(key) instanceof RowChange change
                        ? change.appliedTo(before.get(change.key()))
                        : changes.vacates(key) ? null : before.get(key);
                if (row != null) {
                    rows.put(key, row);
                }
            }
            return rows;
        };
    }
}
