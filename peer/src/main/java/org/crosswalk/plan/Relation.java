package org.crosswalk.plan;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.network.Table;
import org.crosswalk.value.Type;
import org.crosswalk.value.Value;

/** One table at one peer. A {@link Catalogue} makes each only once, so they compare by identity. */
public final class Relation {
    /** The column that says that a row exists. */
    public static final int EXISTS = -1;

    private final int id;
    private final String peer;
    private final Table table;

    Relation(String peer, Table table) {
        this.peer = peer;
        this.table = table;
        id = Ids.of(toString());
    }

    public int id() {
        return id;
    }

    public String peer() {
        return peer;
    }

    public Table table() {
        return table;
    }

    public Type type(int column) {
        return table.columns().get(column).type();
    }

    /** Whether a row cannot show without a value in this column, which may be {@link #EXISTS}. */
    public boolean needsValue(int column) {
        return column != EXISTS && table.columns().get(column).notNull();
    }

    /** Where the column is in the primary key, or -1. */
    public int keyPosition(int column) {
        return table.key().indexOf(column);
    }

    public List<Value> keyOf(List<Value> row) {
        return project(row, table.key());
    }

    public static List<Value> project(List<Value> row, List<Integer> columns) {
        List<Value> values = new ArrayList<>(columns.size());
        for (int column : columns) {
            values.add(row.get(column));
        }
        return values;
    }

    String name(int column) {
        return this + "." + table.columns().get(column).name();
    }

    @Override
    public int hashCode() {
        return id;
    }

    @Override
    public boolean equals(Object other) {
        return this == other;
    }

    @Override
    public String toString() {
        return peer + "." + table.name();
    }
}
