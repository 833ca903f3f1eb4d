package org.crosswalk.lab.properties;

import java.util.List;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** A row as a person would name it: by its code where it has a surrogate id, so that filling in an id renames nothing. */
record RowName(String peer, Table table, List<Value> key) {
    record Cell(RowName row, int column) {
        @Override
        public String toString() {
            return row + "."
                    + row.table
                            .columns()
                            .get(column % row.table.columns().size())
                            .name();
        }
    }

    static RowName of(String peer, Table table, List<Value> row) {
        return new RowName(peer, table, table.key().stream().map(row::get).toList());
    }

    /** In these networks, a table with a {@code UNIQUE} column has a surrogate id as its first column, and that is its code. */
    static boolean hasSurrogate(Table table) {
        return !table.uniques().isEmpty();
    }

    static int codeColumn(Table table) {
        return table.uniques().getFirst().getFirst();
    }

    Cell cell(int column) {
        return new Cell(this, column);
    }

    @Override
    public String toString() {
        return peer + "." + table.describe(table.key(), key);
    }
}
