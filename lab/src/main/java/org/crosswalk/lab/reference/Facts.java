package org.crosswalk.lab.reference;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.exchange.RowId;

/** The facts of one peer in one phase, with their placements. Nothing is added once the phase is over. */
final class Facts {
    private final Map<Statement, List<Placement>> byStatement = new LinkedHashMap<>();
    private final Map<RowId, List<Placement>> byRow = new LinkedHashMap<>();

    /** Returns whether it is new. */
    boolean add(Placement placement) {
        List<Placement> known = byStatement.computeIfAbsent(placement.statement(), _ -> new ArrayList<>(1));
        if (known.contains(placement)) {
            return false;
        }
        known.add(placement);
        byRow.computeIfAbsent(placement.row(), _ -> new ArrayList<>()).add(placement);
        return true;
    }

    Set<Statement> statements() {
        return byStatement.keySet();
    }

    boolean has(Statement statement) {
        return byStatement.containsKey(statement);
    }

    List<Placement> of(Statement statement) {
        return byStatement.getOrDefault(statement, List.of());
    }

    List<Placement> in(RowId row) {
        return byRow.getOrDefault(row, List.of());
    }

    List<Placement> speltIn(RowId row) {
        List<Placement> spelt = new ArrayList<>(in(row));
        spelt.removeIf(placement -> !placement.statement().row().equals(row));
        return spelt;
    }

    boolean areSameAs(Facts other) {
        if (byStatement.size() != other.byStatement.size()) {
            return false;
        }
        for (Map.Entry<Statement, List<Placement>> entry : byStatement.entrySet()) {
            List<Placement> theirs = other.of(entry.getKey());
            if (theirs.size() != entry.getValue().size() || !theirs.containsAll(entry.getValue())) {
                return false;
            }
        }
        return true;
    }
}
