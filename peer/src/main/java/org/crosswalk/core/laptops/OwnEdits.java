package org.crosswalk.core.laptops;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.core.delivery.Refusals;
import org.crosswalk.core.edit.UndoEffects;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.rights.ForbiddenException;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** Holds one own transaction to this peer's rights, if it is a limited laptop. Only the laptop knows what it has been told. */
public final class OwnEdits {
    private final @Nullable LaptopRights rights;
    private final Past past;
    private final List<Change> changes;
    private final UndoEffects undone;

    public OwnEdits(Plan plan, Rows rows, Refusals refusals, Tau stamp, List<Change> changes) {
        this.changes = changes.stream().anyMatch(change -> change.kind == State.UNDO) ? List.of() : changes;
        rights = LaptopRights.of(plan, plan.self);
        past = new Past(plan, rows, stamp);
        // What the campus has refused has changed nothing there, so it can always be undone.
        boolean isFree = rights == null
                || changes.stream().anyMatch(change -> change.kind == State.UNDO && refusals.has(change.body.latest()));
        undone = new UndoEffects(plan, rows, rows.present(), isFree ? List.of() : changes);
    }

    /** Before it is applied. Null if nothing speaks against it. */
    public Outcome.@Nullable Refused checkBefore(Tables shown) {
        if (!(rights instanceof LaptopRights own)) {
            return null;
        }
        Outcome.Refused refusal = refusal(changes.stream()
                .filter(change -> !own.alwaysAllows(change)
                        && (own.usesRowThatHasLeft(change, past.apart(), shown) || !own.allows(change, past.apart())))
                .map(change -> change.rel));
        return refusal != null ? refusal : checkNewKeys(own, shown);
    }

    private Outcome.@Nullable Refused checkNewKeys(LaptopRights own, Tables shown) {
        Set<Integer> entering = changes.stream()
                .filter(change -> change.kind == State.START)
                .map(change -> change.edit)
                .collect(Collectors.toSet());
        return changes.stream()
                .filter(change -> entering.contains(change.edit) && own.endsUnsentCells(change, shown))
                .findFirst()
                .map(change -> new Outcome.Refused(
                        ForbiddenException.CODE,
                        "this laptop lacks columns of " + change.rel.table.title()
                                + ", which a new key would lose; change the key at its campus"))
                .or(() -> changes.stream()
                        .filter(change -> entering.contains(change.edit)
                                && own.partsATestedRow(change, shown)
                                && !isOfACascade(change))
                        .findFirst()
                        .map(change -> new Outcome.Refused(
                                ForbiddenException.CODE,
                                "another peer has entered that row of " + change.rel.table.title()
                                        + " too; delete it, and enter it under the new key")))
                .orElse(null);
    }

    /** The other entries then follow the parent as well. */
    private boolean isOfACascade(Change change) {
        return changes.stream()
                .anyMatch(other -> other.edit == change.edit
                        && change.rel.table.foreignKeys().stream()
                                .anyMatch(key -> key.parent().equals(other.rel.table.name())));
    }

    /** What an undo does is known only once it is applied. */
    public Outcome.@Nullable Refused checkAfter() {
        return rights instanceof LaptopRights own
                ? refusal(undone.turns().stream()
                        .filter(turn -> !own.allowsTurn(turn, past.apart()))
                        .map(UndoEffects.Turn::rel))
                : null;
    }

    private static Outcome.@Nullable Refused refusal(Stream<Rel> tables) {
        return tables.findFirst()
                .map(rel -> new Outcome.Refused(
                        ForbiddenException.CODE,
                        rel.isBindings()
                                ? "this laptop may not fill in that id"
                                : "this laptop may not make this change in " + rel.table.title()))
                .orElse(null);
    }
}
