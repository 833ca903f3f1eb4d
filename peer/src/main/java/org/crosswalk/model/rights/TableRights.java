package org.crosswalk.model.rights;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.crosswalk.model.network.Right;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** All that one person or laptop may do with one table. Any right lets her read the key of the rows that meet it. */
public final class TableRights {
    private final Table table;
    private final List<Right> rights;
    private final List<Integer> readable;
    private final Table narrowed;

    public TableRights(Table table, List<Right> rights) {
        this.table = table;
        this.rights = List.copyOf(rights);
        readable = allColumns()
                .filter(column -> !reading(column).isEmpty())
                .boxed()
                .toList();
        narrowed = new Table(
                table.name(),
                readable.stream().map(table.columns()::get).toList(),
                table.key().stream().map(readable::indexOf).toList(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                Map.of());
    }

    public Table table() {
        return table;
    }

    /** The columns that she may read in at least some rows. */
    public List<Integer> readable() {
        return readable;
    }

    /** The table with only those columns, and no rule but its key. */
    public Table narrowed() {
        return narrowed;
    }

    /** The rights by which she may read a column. */
    public List<Right> reading(int column) {
        return table.key().contains(column)
                ? rights
                : rights.stream()
                        .filter(right -> right.columns().contains(column))
                        .toList();
    }

    public boolean sees(Value[] row) {
        return reads(row, table.key().getFirst());
    }

    public boolean reads(Value[] row, int column) {
        return reading(column).stream().anyMatch(right -> right.isMetBy(row));
    }

    /** Whether she may read this column of any row that ever has this key. An empty key stands for any. */
    public boolean readsByKey(List<Value> key, int column) {
        if (key.isEmpty()) {
            return reading(column).stream().anyMatch(Right::isUnconditional);
        }
        Value[] row = new Value[table.columns().size()];
        Arrays.setAll(row, c -> table.key().contains(c) ? key.get(table.key().indexOf(c)) : Value.NULL);
        return readsBy(table.key(), row, column);
    }

    /** Whether these cells of a row alone let her read the column. */
    public boolean readsBy(Collection<Integer> known, Value[] row, int column) {
        return reading(column).stream()
                .anyMatch(right -> known.containsAll(right.condition().slots()) && right.isMetBy(row));
    }

    /** Whether she sees any row that ever has this key, and so may know that there is none. */
    public boolean seesByKey(List<Value> key) {
        return readsByKey(key, table.key().getFirst());
    }

    /** Whether a row can go out of her sight and keep its key. */
    public boolean dependsOnValues() {
        return rights.stream().noneMatch(Right::isUnconditional)
                && !rights.stream().allMatch(this::isOfKey);
    }

    /** The row with NULL in each cell that she may not read, or null if it is not there for her. */
    public @Nullable List<Value> masked(@Nullable List<Value> row) {
        Value[] cells = row == null ? null : row.toArray(Value[]::new);
        if (cells == null || !sees(cells)) {
            return null;
        }
        return allColumns()
                .mapToObj(column -> reads(cells, column) ? cells[column] : Value.NULL)
                .toList();
    }

    /** The same as a row of the {@link #narrowed} table. */
    public @Nullable List<Value> shown(@Nullable List<Value> row) {
        List<Value> masked = masked(row);
        return masked == null ? null : readable.stream().map(masked::get).toList();
    }

    /** In at least some rows. */
    public boolean writes(int column) {
        return rights.stream().anyMatch(right -> isWriting(right, column));
    }

    /** An edit asks this of its row both before and after. */
    public boolean writes(Value[] row, IntStream columns) {
        List<Right> met = rights.stream()
                .filter(right -> right.writes() && right.isMetBy(row))
                .toList();
        return !met.isEmpty() && columns.allMatch(column -> met.stream().anyMatch(right -> isWriting(right, column)));
    }

    public boolean writesEverywhere(Collection<Integer> columns) {
        return columns.stream()
                .allMatch(column ->
                        rights.stream().anyMatch(right -> right.isUnconditional() && isWriting(right, column)));
    }

    /** Whether what she may write in a row with this key stays hers whatever its other cells become. */
    public boolean writesByKey(List<Value> key) {
        TableRights writing =
                new TableRights(table, rights.stream().filter(Right::writes).toList());
        return writing.rights.stream().allMatch(this::isOfKey) && writing.seesByKey(key);
    }

    public boolean writesAny() {
        return rights.stream().anyMatch(Right::writes);
    }

    public TableRights without(Predicate<Right> goes) {
        return rights.stream().noneMatch(goes)
                ? this
                : new TableRights(table, rights.stream().filter(goes.negate()).toList());
    }

    TableRights alsoReadBy(TableRights other) {
        return new TableRights(
                table,
                rights.stream()
                        .flatMap(right -> other.rights.stream().map(right::alsoReadBy))
                        .distinct()
                        .toList());
    }

    TableRights stored() {
        return new TableRights(
                table.stored(),
                rights.stream().map(right -> right.stored(table)).toList());
    }

    private static boolean isWriting(Right right, int column) {
        return right.writes() && right.columns().contains(column);
    }

    private boolean isOfKey(Right right) {
        return table.key().containsAll(right.condition().slots());
    }

    private IntStream allColumns() {
        return IntStream.range(0, table.columns().size());
    }
}
