package org.crosswalk.core.edit;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.core.meaning.World;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.request.Signatures;
import org.crosswalk.core.store.Batch;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.TransactionId;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.ForbiddenException;
import org.crosswalk.model.rights.Rights;
import org.crosswalk.model.value.Tau;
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
    Runnable toApply(List<Change> changes, Plan plan, World world) {
        if (rights == null) {
            return () -> {};
        }
        UndoEffects effects = new UndoEffects(plan, world, changes);
        return () -> effects.turns()
                .forEach(turn -> toTurn(
                        turn.before(), turn.after(), changes.getFirst().body.latest()));
    }

    static Outcome.@Nullable Refused refusalBy(Runnable check) {
        try {
            check.run();
            return null;
        } catch (ForbiddenException e) {
            return new Outcome.Refused(ForbiddenException.CODE, String.valueOf(e.getMessage()));
        }
    }

    /** Whoever may insert a row may take that back, if she may also write all that has been entered in it. */
    private void toTurn(@Nullable Image before, @Nullable Image after, Tau undone) {
        if (before != null && after != null) {
            toUpdate(before.rel(), before.values(), after.values(), Set.of());
        } else if (before != null
                && before.parts().stream()
                        .flatMap(part -> part.life().births().stream())
                        .anyMatch(undone::isOfSameTxn)) {
            Set<Integer> entered = IntStream.range(0, before.rel().width)
                    .filter(c -> !before.rel().table.columns().get(c).isDropped())
                    .filter(c -> before.cells().get(c).stream()
                            .anyMatch(cell -> cell.kind() == Cell.Kind.ENTERED
                                    && (cell.author().origin() != undone.origin()
                                            || cell.route().size() == 1)))
                    .boxed()
                    .collect(Collectors.toSet());
            toInsert(before.rel(), before.values(), entered);
        } else if ((before != null ? before : after) instanceof Image row) {
            toWriteAllOf(row.rel(), row.values());
        }
    }

    /** After the last edit: the rows that a transaction enters although no edit has inserted them. */
    void toEnterUntyped(List<Draft> drafts, Plan plan, BiFunction<Rel, List<Value>, @Nullable Draft> rows) {
        for (Draft draft : rights == null ? List.<Draft>of() : drafts) {
            if (draft.isAdopted()) {
                toInsert(draft.rel, draft.values, Set.of());
            }
            for (Table.ForeignKey reference :
                    draft.isDeleted ? List.<Table.ForeignKey>of() : draft.rel.table.foreignKeys()) {
                Rel parent = plan.rel(reference.parent());
                List<Value> key =
                        reference.columns().stream().map(c -> draft.values[c]).toList();
                if (reference.columns().stream().anyMatch(draft.typed::get)
                        && key.stream().anyMatch(Unknown.SHARED::is)
                        && reference.parentColumns().equals(parent.table.key())
                        && rows.apply(parent, key) == null) {
                    Value[] row = new Value[parent.width];
                    Arrays.setAll(
                            row,
                            c -> parent.keyPlace[c] < 0
                                    ? parent.table.columns().get(c).defaultValue()
                                    : key.get(parent.keyPlace[c]));
                    toInsert(parent, row, Set.of());
                }
            }
        }
    }

    /** Once it shows. A row under a new key gets what mappings have said of one that was deleted there. */
    void toHaveEntered(List<Draft> drafts, Tables shown) {
        for (Draft draft : rights == null ? List.<Draft>of() : drafts) {
            if (!draft.isDeleted
                    && (draft.base == null || draft.isMoved())
                    && !draft.rel.isWrittenHere
                    && shown.row(draft.rel, draft.key()) instanceof Image row) {
                toUpdate(draft.rel, row.values(), row.values(), Set.of());
            }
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
