package org.crosswalk.lab.reference;

import java.util.List;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.RowId;

/** All that passes in one table at one moment. */
record Passing(int hash, List<InRow> rows) {
    record InRow(RowId row, List<Entry> carriers, List<Entry> joinable) {}

    static Passing in(List<Row> table) {
        List<InRow> rows = table.stream()
                .filter(row -> !row.carriers().isEmpty() || !row.joinable().isEmpty())
                .map(row -> new InRow(row.id(), List.copyOf(row.carriers()), List.copyOf(row.joinable())))
                .toList();
        return new Passing(rows.hashCode(), rows);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
