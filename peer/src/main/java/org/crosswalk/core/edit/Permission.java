package org.crosswalk.core.edit;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.request.Signatures;
import org.crosswalk.core.store.Batch;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.TransactionId;
import org.crosswalk.model.rights.ForbiddenException;
import org.crosswalk.model.rights.Rights;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Holds a transaction to its author's rights, if she has any limits. A row is checked before anything else can refuse its edit, and every
 * refusal has the same words, so that none tells a hidden row from an absent one.
 */
record Permission(@Nullable Rights rights) {
    void toInsert(Rel rel, Value[] row, Set<Integer> given) {
        if (rights != null) {
            IntStream columns =
                    IntStream.concat(IntStream.of(rel.key), given.stream().mapToInt(c -> c));
            require(rel, rights.of(rel.table).writes(row, columns));
        }
    }

    /** A column counts even if it is given the value that it has, or a guess at a hidden value could be tried out. */
    void toUpdate(Rel rel, Value[] before, Value[] after, Set<Integer> given) {
        if (rights != null) {
            for (Value[] row : List.of(before, after)) {
                IntStream columns = IntStream.range(0, rel.width)
                        .filter(c -> !before[c].equals(after[c]) || (given.contains(c) && rel.keyPlace[c] < 0));
                require(rel, rights.of(rel.table).writes(row, columns));
            }
        }
    }

    /** To delete or replace it, or to make it one with another. */
    void toWriteAllOf(Rel rel, Value[] row) {
        if (rights != null) {
            IntStream columns = IntStream.range(0, rel.width)
                    .filter(c -> !rel.table.columns().get(c).isDropped());
            require(rel, rights.of(rel.table).writes(row, columns));
        }
    }

    void toUndo(Edit.Undo undo, Batch batch) {
        long clock = TransactionId.parse(undo.transaction())
                .map(TransactionId::clock)
                .orElse(0L);
        if (rights != null && !rights.user().equals(Signatures.at(clock, batch).user())) {
            throw new ForbiddenException("undo a transaction of somebody else; enter the earlier value again");
        }
    }

    /** What an undo leaves is known only once it is applied, so this returns the check that is to be made then. */
    Runnable toApply(List<Change> undo, Plan plan, Rows rows) {
        List<Runnable> checks = new ArrayList<>();
        for (Change change : rights == null ? List.<Change>of() : undo) {
            for (Rel rel : change.rel.isBindings() ? plan.owners : List.of(change.rel)) {
                Image before = new Tables(plan, rows.present()).row(rel, change.row);
                checks.add(() -> toTurn(before, new Tables(plan, rows.present()).row(rel, change.row), plan.self));
            }
        }
        return () -> checks.forEach(Runnable::run);
    }

    /** Whoever may insert a row may take that back, if she may also write what other peers have entered in it. */
    private void toTurn(@Nullable Image before, @Nullable Image after, int self) {
        if (before != null && after != null) {
            toUpdate(before.rel(), before.values(), after.values(), Set.of());
        } else if (before != null) {
            Set<Integer> ofOthers = IntStream.range(0, before.rel().width)
                    .filter(c -> !before.rel().table.columns().get(c).isDropped())
                    .filter(c -> before.cells().get(c).stream()
                            .anyMatch(cell -> cell.kind() == Cell.Kind.ENTERED
                                    && cell.author().origin() != self))
                    .boxed()
                    .collect(Collectors.toSet());
            toInsert(before.rel(), before.values(), ofOthers);
        } else if (after != null) {
            toWriteAllOf(after.rel(), after.values());
        }
    }

    void toKnowOf(Rel rel, Value[] row) {
        require(rel, rights == null || rights.of(rel.table).sees(row));
    }

    void toKnowOfAbsence(Rel rel, List<Value> key) {
        require(
                rel,
                rights == null
                        || (rights.of(rel.table).writesAny()
                                && rights.of(rel.table).seesByKey(key)));
    }

    private static void require(Rel rel, boolean isAllowed) {
        if (!isAllowed) {
            throw new ForbiddenException("make this change in " + rel.table.title());
        }
    }
}
