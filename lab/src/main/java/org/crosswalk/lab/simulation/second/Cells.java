package org.crosswalk.lab.simulation.second;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.crosswalk.lab.reference.Meaning;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** A peer's tables, or the reference's, for comparing cell by cell. */
record Cells(Map<String, Map<List<Value>, List<Value>>> tables) {
    /** In place of a column: whether the row is there. */
    private static final int EXISTS = -1;

    record Cell(String table, List<Value> key, int column) {}

    static Cells of(Meaning meaning) {
        return new Cells(meaning.tables());
    }

    static Cells of(Tables read) {
        Map<String, Map<List<Value>, List<Value>>> tables = new HashMap<>();
        read.peer().tables().keySet().forEach(table -> tables.put(table, read.rows(table)));
        return new Cells(tables);
    }

    /** The rows that only one has, and the cells of this one's rows in which the other has another value or none. */
    Set<Cell> unlike(Cells other) {
        Set<Cell> cells = new LinkedHashSet<>();
        tables.forEach((table, rows) -> {
            rows.forEach((key, row) -> {
                for (int column = EXISTS; column < row.size(); column++) {
                    cells.add(new Cell(table, key, column));
                }
            });
            other.rows(table).keySet().forEach(key -> cells.add(new Cell(table, key, EXISTS)));
        });
        cells.removeIf(cell -> agrees(other, cell));
        return cells;
    }

    boolean agrees(Cells other, Cell cell) {
        List<Value> one = row(cell);
        List<Value> two = other.row(cell);
        return (one == null || two == null)
                ? Objects.equals(one, two)
                : (cell.column() == EXISTS || one.get(cell.column()).equals(two.get(cell.column())));
    }

    @Nullable
    List<Value> row(Cell cell) {
        return rows(cell.table()).get(cell.key());
    }

    private Map<List<Value>, List<Value>> rows(String table) {
        return tables.getOrDefault(table, Map.of());
    }
}
