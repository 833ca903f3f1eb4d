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
        return new RowName(peer, table, naming(table).stream().map(row::get).toList());
    }

    /** In these networks, a table with a {@code UNIQUE} rule has a surrogate id as its first column. */
    static boolean hasSurrogate(Table table) {
        return !table.uniques().isEmpty();
    }

    static int codeColumn(Table table) {
        return table.uniques().getFirst().getFirst();
    }

    /** The columns that say who a row is. */
    static List<Integer> naming(Table table) {
        return hasSurrogate(table) ? table.uniques().getFirst() : table.key();
    }

    /** Whether the other has this name, perhaps at another peer. */
    boolean isNamesakeOf(RowName other) {
        return table.name().equals(other.table.name()) && key.equals(other.key);
    }

    Cell cell(int column) {
        return new Cell(this, column);
    }

    @Override
    public String toString() {
        return peer + "." + table.describe(naming(table), key);
    }
}
