package org.crosswalk.log;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Inspection;
import org.crosswalk.admission.Spell;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.CellFlows;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Says since when this peer has stated a value that mappings gather. Ten thousand exams that each state their course's credits are
 * then one source where the course is a row, and not ten thousand that would each be joined with all the others.
 */
public final class Runs {
    /** The first and the last row that have stated a value. The run goes on while one of them still shows it. */
    private record Run(Value value, Stamp since, RowId first, RowId last) {}

    private record Group(int table, int column, List<Value> values) {}

    private final Batch batch;
    private final Admission admission;
    private final Supplier<Map<CellFlows.Cell, Set<Integer>>> gatherings;
    private final Map<Group, Run> stated = new LinkedHashMap<>();

    /** The groups for which this transaction states several values. None of those runs goes on, so a later one settles it. */
    private final Set<Group> contradicted = new HashSet<>();

    public Runs(Batch batch, Admission admission, Supplier<CellFlows> flows, String self) {
        this.batch = batch;
        this.admission = admission;
        gatherings = Suppliers.memoize(() -> Map.copyOf(Maps.filterKeys(
                flows.get().gatherings(), cell -> cell.table().peer().equals(self))));
    }

    void begin() {
        stated.clear();
        contradicted.clear();
    }

    /** Since when the value that a transaction writes in a cell of this row has been said. */
    Stamp since(Relation table, int column, RowId row, List<Value> values, boolean overrides, Stamp transaction) {
        Set<Integer> columns = gatherings.get().get(new CellFlows.Cell(table, column));
        if (columns == null) {
            return transaction;
        }
        Group group = new Group(table.id(), column, Relation.project(values, List.copyOf(columns)));
        Value value = column == Relation.EXISTS ? Entry.TRUE : values.get(column);
        Run run = stated.get(group);
        if (run != null && !run.value().equals(value)) {
            contradicted.add(group);
        }
        run = run == null ? standing(group) : run;
        run = run == null || overrides || !run.value().equals(value)
                ? new Run(value, transaction, row, row)
                : new Run(value, run.since(), run.first(), row);
        stated.put(group, run);
        return run.since();
    }

    /** Keeps what the transaction has stated. */
    void keep() {
        stated.forEach((group, run) -> batch.put(
                key(group), run.last().write(run.first().write(run.since().write(new Encoder().value(run.value()))))));
        contradicted.forEach(group -> batch.delete(key(group)));
    }

    private @Nullable Run standing(Group group) {
        byte[] bytes = batch.get(key(group));
        if (bytes == null) {
            return null;
        }
        Decoder in = new Decoder(bytes);
        Run run = new Run(in.value(), Stamp.read(in), RowId.read(in), RowId.read(in));
        return shows(run.first(), group.column(), run)
                ? run
                : shows(run.last(), group.column(), run)
                        ? new Run(run.value(), run.since(), run.last(), run.last())
                        : null;
    }

    private boolean shows(RowId row, int column, Run run) {
        Inspection inspection = admission.inspect(row);
        Spell shown = inspection.shown(column);
        return shown != null
                && shown.value().equals(run.value())
                && inspection.seen().stream()
                        .anyMatch(spell -> spell.column() == column
                                && spell.isEnteredHere()
                                && spell.fact().reference().equals(run.since()));
    }

    private static Encoder key(Group group) {
        return Space.RUN.key().fixed32(group.table()).number(group.column() + 1).tuple(group.values());
    }
}
