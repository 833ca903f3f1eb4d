package org.crosswalk.core.admission.holds;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.model.network.Right;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.SentCells;
import org.crosswalk.model.rights.TableRights;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** The cells of a table that a limited laptop has no right to, and is not sent. Only its campus can tell whether they keep a rule. */
public record UnsentColumns(Plan plan, Table table) {
    public boolean has(Value[] row, int column) {
        return rights() instanceof TableRights rights && !rights.reads(row, column) && isLeftOut(column);
    }

    /** Tells the rows in which a default stands in for one of these columns. Those would clash under a UNIQUE rule. */
    public Predicate<Value[]> lackingAnyOf(List<Integer> columns) {
        if (!(rights() instanceof TableRights rights)) {
            return _ -> false;
        }
        List<Integer> doubtful = columns.stream()
                .filter(c -> table.columns().get(c).defaultValue().isReal() && isLeftOut(c))
                .toList();
        return row -> doubtful.stream().anyMatch(c -> !rights.reads(row, c));
    }

    private @Nullable TableRights rights() {
        return plan.network.peer(plan.peerName(plan.self)).trust().may() instanceof Map<String, List<Right>> may
                ? new TableRights(table, may.getOrDefault(table.name(), List.of()))
                : null;
    }

    private boolean isLeftOut(int column) {
        return SentCells.leftOut(plan.network, plan.peerName(plan.self), table).contains(column);
    }
}
