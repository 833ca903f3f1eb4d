package org.crosswalk.core.edit;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.admission.holds.Constraints;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.RowColumns;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** Finds the lives that a delete ends, each with the latest support that its author saw, or 0 if nothing is to be deleted elsewhere. */
record Deletion(Rows rows, Visibility visibility, Constraints constraints, Tables shown, Tables all) {
    /** Deleting a row with an own id only withdraws that id, unless the children that know it by a placeholder are gone, its author has known it as one row, or others give it that id too. */
    void forEachPart(Draft draft, Image row, BiConsumer<Image.Piece, Tau> erase) {
        boolean travels = draft.isDeleted || row.own() == null;
        Tau latest = latestInsert(row);
        if (row.own() instanceof Image.Piece own && !row.parts().contains(own)) {
            erase.accept(own, Tau.NONE);
        }
        for (Image.Piece part : row.parts()) {
            Value id = shown.binding.local(part.key().getFirst());
            boolean staysNamed = draft.rel.naming() != null
                    && row.own() != null
                    && !(draft.isDeleted && (draft.isRecognised || (draft.isDeletedByAction && row.isShared())))
                    && !id.isReal()
                    && !part.equals(row.own())
                    && !(draft.isDeleted && RowColumns.hasOnlyParts(draft.rel, part.life()))
                    && !(draft.isDeleted
                            && (isPartedByAHiddenOne(id)
                                    || draft.released.contains(id)
                                    || hasItsIdFromOthersToo(row, id)))
                    && !(travels && hasHiddenChild(draft.rel, part.key()));
            if ((part.takesEdits()
                            || (draft.hasDeparted && part.equals(row.parts().getFirst())))
                    && !staysNamed) {
                // A move has not seen all that was typed until its row got the key that it leaves.
                Tau saw = draft.isDeleted || draft.rel.isParent
                        ? Tau.max(latest, part.life().since())
                        : latest;
                erase.accept(part, travels && !isOnlyOwn(row) ? saw : Tau.NONE);
                hideAgain(draft.rel, part, erase);
            }
        }
    }

    /** A relay gives one support for all who have entered a row, so a later insert may show only by its values. */
    private static Tau latestInsert(Image row) {
        return Stream.concat(
                        row.witnesses().stream().map(witness -> witness.claim().support()),
                        row.cells().stream().flatMap(List::stream).filter(Cell::isInsert))
                .map(Cell::age)
                .reduce(Tau.NONE, Tau::max);
    }

    /** Its copies end with it. Whatever others have entered under its key, its author has not seen. */
    private static boolean isOnlyOwn(Image row) {
        return row.witnesses().stream()
                .map(witness -> witness.part().life())
                .allMatch(life -> life.births().size() == 1 && life.isOnlyOwn());
    }

    /** The later values of a row that was hidden before have shown in this one, and so go with it. */
    private void hideAgain(Rel rel, Image.Piece part, BiConsumer<Image.Piece, Tau> erase) {
        if (part.life().patches().stream()
                .anyMatch(
                        patch -> patch.birth().isNone() && !Plan.valuesOf(patch).isEmpty())) {
            hiddenRow(rel, part.key())
                    .forEach(hidden -> erase.accept(hidden.parts().getFirst(), Tau.NONE));
        }
    }

    /** Readers keep such a binding until that transaction shows, and so would keep the row under its deleted id. */
    private boolean isPartedByAHiddenOne(Value placeholder) {
        return !all.binding.resolve(placeholder).equals(shown.binding.resolve(placeholder));
    }

    /** To withdraw the own id would then leave the row as it is. An id that has only come round from here goes with the own entry. */
    private boolean hasItsIdFromOthersToo(Image row, Value placeholder) {
        return row.own() instanceof Image.Piece own
                && shown.binding.toldId(placeholder) instanceof Cell told
                && told.value().equals(own.key().getFirst())
                && (told.author().origin() != own.life().ownBirth().origin()
                        || own.life().entries().size() > 1);
    }

    private boolean hasHiddenChild(Rel rel, List<Value> key) {
        return constraints.of(rel).children().stream()
                .filter(reference ->
                        reference.parent().id() == constraints.of(rel).key().id())
                .flatMap(reference -> rows.find(reference.child().access(), key, null, Integer.MAX_VALUE).stream())
                .anyMatch(child ->
                        visibility.state(child).lives(child.rel).stream().anyMatch(life -> life.isHidden()));
    }

    /** A row that was deleted here and is still claimed. Its later values count in the next row under its key. */
    List<Image> hiddenRow(Rel rel, List<Value> key) {
        return shown.ghosts(rel, key).stream()
                .filter(ghost -> ghost.life().isHidden())
                .limit(1)
                .map(ghost -> shown.ghost(rel, ghost))
                .toList();
    }
}
