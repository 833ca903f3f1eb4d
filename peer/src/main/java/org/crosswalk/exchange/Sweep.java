package org.crosswalk.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

/** Finds all that is still behind a gate in a peer's tables, parents before their children. */
public final class Sweep {
    private static final int ROWS_AT_A_TIME = 2_000;

    private final Rows rows;
    private final Queue<Relation> tables = new ArrayDeque<>();
    private List<Value> first = List.of();

    public Sweep(String self, Exchange.Parts parts) {
        rows = parts.rows();
        Set<Relation> seen = new HashSet<>();
        parts.catalogue().relationsOf(self).forEach(table -> add(table, parts.catalogue(), seen));
    }

    public boolean isDone() {
        return tables.isEmpty();
    }

    public Set<Exchange.Arrival> next() {
        Set<Exchange.Arrival> arrivals = new LinkedHashSet<>();
        List<Row> found = new ArrayList<>();
        while (!tables.isEmpty() && found.size() < ROWS_AT_A_TIME) {
            rows.scan(tables.element(), List.of(), first, row -> found.add(row) && found.size() < ROWS_AT_A_TIME);
            first = found.size() < ROWS_AT_A_TIME
                    ? List.of()
                    : found.getLast().id.key();
            if (found.size() < ROWS_AT_A_TIME) {
                tables.remove();
            }
        }
        for (Row row : found) {
            rows.closedGates(row.id).forEach(gate -> arrivals.add(new Exchange.Arrival(row.id, gate)));
        }
        return arrivals;
    }

    private void add(Relation table, Catalogue catalogue, Set<Relation> seen) {
        if (seen.add(table)) {
            table.table()
                    .foreignKeys()
                    .forEach(key -> add(catalogue.relation(table.peer(), key.parent()), catalogue, seen));
            tables.add(table);
        }
    }
}
