package org.crosswalk.core.admission.waiting;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.core.admission.reach.Guards;
import org.crosswalk.core.admission.reach.Reach;
import org.crosswalk.core.delivery.Words;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.value.Value;

/** Keeps {@link Reach} true to the rows: a constant outside a key counts only while no row of its table has had another value too. */
final class Constants {
    private final Plan plan;
    private final Rows rows;
    private final Words words;
    private final SingleSources sources;
    /** For each of this peer's tables, the columns outside the key to which a mapping gives a constant. */
    private final List<Set<Integer>> columns;

    private Reach reach;
    private int overruled;

    Constants(Plan plan, Rows rows, Words words, Guards guards) {
        this.plan = plan;
        this.rows = rows;
        this.words = words;
        sources = new SingleSources(plan, rows, words, guards);
        columns = Reach.constantColumns(plan);
        reach = new Reach(plan, words::isOverruled);
        overruled = words.count();
    }

    Reach reach() {
        if (overruled != words.count()) {
            overruled = words.count();
            reach = new Reach(plan, words::isOverruled);
        }
        return reach;
    }

    boolean hasSingleSources(int table) {
        return words.hasSingleSources(table);
    }

    boolean mayOverrule(Change change) {
        return mayContradict(change) || sources.mayMix(change);
    }

    private boolean mayContradict(Change change) {
        return change.count > 0 && !columns.get(change.rel.index).isEmpty() && !words.isOverruled(change.rel.id);
    }

    /** Once the changes are stored. */
    void check(List<Change> changes) {
        sources.check(changes);
        changes.stream().filter(this::mayContradict).forEach(this::check);
    }

    private void check(Change change) {
        State state = rows.get(change.rel, plan.open(change.row)).state();
        List<Claim> claims = new ArrayList<>(List.of(change.body));
        state.inputs().forEach(input -> claims.add(input.claim()));
        for (int column : columns.get(change.rel.index)) {
            Set<Value> values = new HashSet<>();
            state.marks().stream()
                    .filter(mark -> mark.column() == column)
                    .forEach(mark -> values.add(mark.cell().value()));
            for (Claim claim : claims) {
                for (Cell cell = column < claim.cells().length ? claim.cells()[column] : null;
                        cell != null;
                        cell = cell.next()) {
                    values.add(cell.value());
                }
            }
            if (values.stream().filter(Value::isReal).count() > 1) {
                words.overrule(change.rel.id);
            }
        }
    }
}
