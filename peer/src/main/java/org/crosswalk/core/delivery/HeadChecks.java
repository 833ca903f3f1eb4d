package org.crosswalk.core.delivery;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.program.Atoms;
import org.crosswalk.core.program.Version;
import org.crosswalk.core.replay.Change;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Value;

/** Says whether a change keeps to the columns and constants of the head that it names. */
final class HeadChecks {
    /** @param texts a head's atom in each text that its mapping has had */
    private record Written(List<Mapping.Atom> texts, List<HeadConstant> constants) {}

    private final Plan plan;
    private final Map<Integer, Written> byHead = new HashMap<>();
    private final Map<Integer, Boolean> copying = new HashMap<>();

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

    /** Whether a mapping has ever copied a value of that peer's to this one. Only then can it have passed a placeholder on. */
    boolean copiesFrom(Link link) {
        return copying.computeIfAbsent(
                link.peer,
                _ -> plan.atlas.numbers.versionsOf(plan.self).stream()
                        .map(Version::mapping)
                        .filter(mapping -> mapping.source().equals(link.name))
                        .anyMatch(HeadChecks::copies));
    }

    private static boolean copies(Mapping mapping) {
        return mapping.head().stream()
                .flatMap(atom -> atom.terms().stream())
                .anyMatch(term -> term.value() instanceof Expression.Variable(int slot)
                        && mapping.body().stream()
                                .anyMatch(atom -> Atoms.slots(atom).contains(slot)));
    }

    private Written written(int head) {
        List<Mapping.Atom> texts = plan.atlas.numbers.texts().get(head / Plan.HEADS - 1).stream()
                .map(version -> version.mapping().head().get(head % Plan.HEADS))
                .toList();
        List<HeadConstant> constants = texts.stream()
                .flatMap(atom -> atom.terms().stream())
                .map(Mapping.Term::column)
                .distinct()
                .flatMap(column -> HeadConstant.of(texts, column).stream())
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
