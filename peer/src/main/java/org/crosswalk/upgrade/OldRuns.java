package org.crosswalk.upgrade;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.CellFlows;
import org.crosswalk.plan.Gatherings;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Gives the transactions of a log, in order, what format 4 did not note: since when a value that mappings gather has been stated.
 * A run goes on while its first or its last statement is not cut.
 */
final class OldRuns {
    private record Group(CellFlows.Cell cell, List<Value> values) {}

    private record Statement(RowId row, int column, Stamp source) {}

    private static final class Run {
        final Value value;
        final Stamp since;
        final List<Statement> standing = new ArrayList<>(2);

        Run(Value value, Stamp since) {
            this.value = value;
            this.since = since;
        }
    }

    private final Catalogue catalogue;
    private final Map<CellFlows.Cell, Gatherings> gatherings;
    private final Map<Group, Run> runs = new HashMap<>();
    private final Map<Statement, Run> supported = new HashMap<>();

    OldRuns(Catalogue catalogue) {
        this.catalogue = catalogue;
        gatherings = new CellFlows(catalogue).gatherings();
    }

    Transaction amend(Transaction transaction) {
        List<Transaction.Write> writes = new ArrayList<>();
        for (Transaction.Write write : transaction.writes()) {
            List<Entry> entries = new ArrayList<>();
            for (Entry entry : write.entries()) {
                entries.add(write.row().isOfTable() ? amend(transaction.stamp(), write, entry) : entry);
            }
            writes.add(new Transaction.Write(write.row(), entries));
        }
        return new Transaction(transaction.stamp(), writes);
    }

    private Entry amend(Stamp stamp, Transaction.Write write, Entry entry) {
        if (entry.isMarker()) {
            Statement cut = new Statement(write.row(), entry.column(), entry.reference());
            Run run = supported.remove(cut);
            if (run != null) {
                run.standing.remove(cut);
            }
            return entry;
        }
        Group group = entry.patch() ? null : group(write, entry.column());
        if (group == null) {
            return entry;
        }
        boolean overrides = write.entries().stream()
                .anyMatch(marker -> marker.isMarker()
                        && marker.column() == entry.column()
                        && marker.reference().origin() != stamp.origin());
        Run run = runs.get(group);
        if (run == null || run.standing.isEmpty() || overrides || !run.value.equals(entry.value())) {
            run = new Run(entry.value(), stamp);
            runs.put(group, run);
        }
        if (run.standing.size() == 2) {
            supported.remove(run.standing.removeLast());
        }
        run.standing.add(new Statement(write.row(), entry.column(), stamp));
        supported.put(run.standing.getLast(), run);
        return new Entry(entry.column(), entry.kind(), entry.value(), run.since, false, entry.replacing());
    }

    /** Null if the cell is not gathered, or the write does not say for which group. */
    private @Nullable Group group(Transaction.Write write, int column) {
        Relation table = catalogue.relation(write.row().owner());
        CellFlows.Cell cell = new CellFlows.Cell(table, column);
        Gatherings ways = gatherings.get(cell);
        if (ways == null) {
            return null;
        }
        List<Integer> columns = ways.common();
        Map<Integer, Value> known = new HashMap<>();
        table.table().key().forEach(key -> known.put(key, write.row().key().get(table.keyPosition(key))));
        write.entries().stream()
                .filter(entry -> !entry.isMarker())
                .forEach(entry -> known.put(entry.column(), entry.value()));
        return known.keySet().containsAll(columns)
                ? new Group(cell, columns.stream().map(known::get).toList())
                : null;
    }
}
