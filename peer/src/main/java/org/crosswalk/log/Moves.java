package org.crosswalk.log;

import java.util.List;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Slot;
import org.crosswalk.admission.Spell;
import org.crosswalk.admission.Tables;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.Policy;
import org.crosswalk.exchange.RowId;
import org.crosswalk.value.Value;

/**
 * Tells the two things apart that an update of a cell with a linked placeholder can mean. It says what the placeholder stands for,
 * unless something else has said so. Then it is a move: the row refers to another parent, and the old one stays what it is.
 */
record Moves(Tables tables, Admission admission) {
    void mark(RowId id, Draft draft) {
        if (draft.before == null || draft.after == null || draft.isInserted) {
            return;
        }
        List<Spell> seen = admission.inspect(id).seen();
        draft.written.stream()
                .filter(column -> isMove(
                        draft,
                        column,
                        seen.stream().filter(spell -> spell.column() == column).toList()))
                .forEach(draft.moved::set);
    }

    private boolean isMove(Draft draft, int column, List<Spell> cell) {
        // An earlier move may have overridden the placeholder here, while other peers still have it.
        if (cell.stream().anyMatch(spell -> spell.fact().is(Fact.MOVED))) {
            return true;
        }
        return cell.stream()
                .filter(Moves::isUnknown)
                .anyMatch(unknown -> isKnownElsewhere(unknown, cell)
                        || hasEditedParent(draft, column, unknown.fact().value()));
    }

    private static boolean isUnknown(Spell spell) {
        return Policy.isLinked(spell.fact().value()) && !spell.fact().isChosenPlaceholder();
    }

    /** An update that corrects what this very cell has said of a placeholder goes on saying what that is. */
    private static boolean isKnownElsewhere(Spell unknown, List<Spell> cell) {
        return !Policy.isLinked(unknown.value())
                && cell.stream()
                        .noneMatch(other -> !Policy.isLinked(other.fact().value())
                                && !other.fact().is(Fact.DEFAULT)
                                && other.value().equals(unknown.value()));
    }

    private boolean hasEditedParent(Draft draft, int column, Value placeholder) {
        return tables.toParents(draft.relation).stream()
                .filter(reference -> reference.key().columns().contains(column))
                .map(reference -> reference.parentOf(draft.before))
                .anyMatch(parent -> parent != null && parent.isKey() && isEditedUnder(parent, placeholder));
    }

    private boolean isEditedUnder(Slot parent, Value placeholder) {
        return admission.inspect(RowId.of(parent.relation(), parent.values())).seen().stream()
                .anyMatch(spell ->
                        spell.fact().is(Fact.PATCH) && spell.spelt().key().contains(placeholder));
    }
}
