package org.crosswalk.core.delivery;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.replay.Change;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.value.Value;

/** Says whether a change keeps to the columns and constants of the head that it names. */
final class HeadChecks {
    /** @param texts a head's atom in each text that its mapping has had */
    private record Written(List<Mapping.Atom> texts, List<HeadConstant> constants) {}

    private final Plan plan;
    private final Map<Integer, Written> byHead = new HashMap<>();

    HeadChecks(Plan plan) {
        this.plan = plan;
    }

    boolean fits(Change change) {
        Written written = byHead.computeIfAbsent(change.head, this::written);
        for (HeadConstant constant : written.constants) {
            if (!constant.isKeptBy(change, plan)) {
                return false;
            }
        }
        for (Mapping.Atom atom : written.texts) {
            if (hasKeyOf(atom, change.row) && hasCellsOf(atom, change.body.cells())) {
                return true;
            }
        }
        return false;
    }

    private Written written(int head) {
        List<Mapping.Atom> texts = plan.atlas.numbers.texts().get(head / Plan.HEADS - 1).stream()
                .map(version -> version.mapping().head().get(head % Plan.HEADS))
                .toList();
        List<HeadConstant> constants = texts.getLast().terms().stream()
                .flatMap(term -> HeadConstant.of(texts, term.column()).stream())
                .toList();
        return new Written(texts, constants);
    }

    private boolean hasKeyOf(Mapping.Atom atom, List<Value> address) {
        return address.size() == atom.table().key().size()
                || !plan.open(address).equals(address);
    }

    private static boolean hasCellsOf(Mapping.Atom atom, Cell[] cells) {
        for (int column = 0; column < cells.length; column++) {
            for (Cell cell = cells[column]; cell != null; cell = cell.next()) {
                if (cell.value().isReal() && !writes(atom, column)) {
                    return false;
                }
            }
        }
        return true;
    }

    private static boolean writes(Mapping.Atom atom, int column) {
        for (Mapping.Term term : atom.terms()) {
            if (term.column() == column) {
                return true;
            }
        }
        return atom.table().key().contains(column);
    }
}
