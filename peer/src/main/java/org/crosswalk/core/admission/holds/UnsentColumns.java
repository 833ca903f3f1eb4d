package org.crosswalk.core.admission.holds;

import java.util.List;
import java.util.Map;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.model.network.Right;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.TableRights;
import org.crosswalk.model.value.Value;

/** The cells of a row that a limited laptop has no right to. Only its campus can tell whether they keep a CHECK. */
record UnsentColumns(Plan plan, Table table) {
    boolean has(Value[] row, int column) {
        String self = plan.peerName(plan.self);
        return plan.network.peer(self).trust().may() instanceof Map<String, List<Right>> may
                && !new TableRights(table, may.getOrDefault(table.name(), List.of())).reads(row, column)
                && plan.network.mappingsOf(self).stream()
                        .filter(mapping -> mapping.target().equals(self))
                        .flatMap(mapping -> mapping.head().stream())
                        .filter(head -> head.table().name().equals(table.name()))
                        .anyMatch(head -> head.terms().stream().noneMatch(term -> term.column() == column));
    }
}
