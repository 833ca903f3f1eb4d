package org.crosswalk.tools.postgres;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** A row's table, by the peer's name for it, and its primary key. */
record RowKey(String table, List<Value> values) {
    static RowKey ofParent(Table.ForeignKey reference, List<Value> child) {
        return new RowKey(reference.parent(), SharedTable.pick(child, reference.columns()));
    }

    boolean isReal() {
        return values.stream().allMatch(Value::isReal);
    }

    static Map<String, List<List<Value>>> byTable(Collection<RowKey> keys) {
        return keys.stream()
                .collect(Collectors.groupingBy(RowKey::table, Collectors.mapping(RowKey::values, Collectors.toList())));
    }
}
