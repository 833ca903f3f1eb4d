package org.crosswalk.core.engine;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.KeptGuard;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.meaning.WaysBack;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.RowsLetThrough;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * Ends a visit when this peer hears of that, if the enrolment or a tested value has meanwhile let other rows through. In the order of stamps those
 * would never have reached the host, and its corrections of them would find no row and leave home. So this peer logs that the guard has lasted until now.
 */
final class KeptGuards {
    /** A late change of a value, and its row's state at the end of that transaction without it. */
    private record Update(Tau tau, State without, RowsLetThrough rows) {}

    private final Core core;
    private final Map<Row, Change> ends = new LinkedHashMap<>(0);
    /** For those of the ends that have any. */
    private final Map<Row, RowsLetThrough> afterEnds = new LinkedHashMap<>(0);

    /** For the guards that a later transaction had ended already: when that was. They are kept no longer. */
    private final Map<Row, Tau> formerEnds = new LinkedHashMap<>(0);

    private final Map<Row, Update> updates = new LinkedHashMap<>(0);

    /**
     * The starts of corrected rows that a repair takes back. A relay that hears of a late end only while it recovers cannot know what it had let
     * through, so the host keeps its copy instead.
     */
    private final List<Change> takenBack = new ArrayList<>(0);

    /** Before a wave's changes are applied. */
    KeptGuards(Core core, List<Change> changes, boolean isRepair) {
        this.core = core;
        for (Change change : changes) {
            if (isRepair && takesBackACorrectedRow(change)) {
                takenBack.add(change);
            }
            if (change.count <= 0 || change.tau.isEdition() || change.kind == Change.COUNT) {
            } else if (change.rel.isGuardOnACycle
                    ? endsAGuard(change)
                    : KeptGuard.leaves(core.plan, change.rel, change.kind, change.body)) {
                noteEnd(change);
            } else if (KeptGuard.isTested(change.rel, change.kind, change.body)) {
                noteUpdate(change);
            }
        }
        // With no guard, it may be a new number that ends a copy. That is not kept for a route that is itself behind.
        if (!afterEnds.isEmpty() && ends.keySet().stream().noneMatch(row -> row.rel.isGuardOnACycle)) {
            afterEnds.values().removeIf(rows -> rows.lessUnsettled().isEmpty());
        }
    }

    private boolean takesBackACorrectedRow(Change change) {
        return change.count < 0
                && change.kind == State.START
                && !change.tau.isEdition()
                && !change.rel.isGuardOnACycle
                && change.body.exists()
                && change.body.birth().isSome()
                && rowOf(change).events.stream()
                        .anyMatch(edit -> edit.stands()
                                && edit.feed() != change.feed
                                && edit.tau.isAfter(change.tau)
                                && !edit.body.exists()
                                && edit.body.birth().equals(change.body.birth())
                                && WaysBack.mayBeTaken(core.plan, change.rel, edit.body, edit.txn));
    }

    private Row rowOf(Change change) {
        return core.rows.get(change.rel, core.plan.open(change.row));
    }

    /** Afterwards: whether it is nowhere here, not even as a ghost or under another key. */
    private boolean hasNeverCome(Change start) {
        Tau birth = start.body.birth();
        return Stream.concat(
                        Stream.of(rowOf(start)),
                        core
                                .rows
                                .find(start.rel.byBirth, List.of(start.body.identity()), null, Integer.MAX_VALUE)
                                .stream())
                .flatMap(row -> row.state().lives(row.rel).stream())
                .noneMatch(life -> life.births().has(birth));
    }

    /** Afterwards: whether the same row starts there under another birth, as when its author has recovered what an upgrade had taken over. */
    private boolean isGivenAnew(Change start) {
        return rowOf(start).stateAt(endOf(start.tau)).live(start.rel) != null;
    }

    private static boolean endsAGuard(Change change) {
        return change.kind == State.END
                ? change.body.exists()
                : change.kind == State.ERASE && change.body.cells().length == 0;
    }

    private void noteEnd(Change end) {
        if (rowToEnd(end) instanceof Row row
                && !(ends.get(row) instanceof Change other && other.tau.isAtLeast(end.tau))) {
            ends.put(row, end);
            RowsLetThrough later =
                    new RowsLetThrough(core.replay, row, end.tau, row.rel.isGuardOnACycle, core.meta.clock);
            if (!later.isEmpty()) {
                afterEnds.put(row, later);
            }
        }
    }

    private void noteUpdate(Change change) {
        if (liveRow(change) instanceof Row row
                && !(updates.get(row) instanceof Update other && other.tau.isAtMost(change.tau))) {
            RowsLetThrough later = new RowsLetThrough(core.replay, row, change.tau, true, core.meta.clock);
            if (!later.isEmpty()) {
                updates.put(row, new Update(change.tau, row.stateAt(endOf(change.tau)), later));
            }
        }
    }

    private @Nullable Row rowToEnd(Change end) {
        if (liveRow(end) instanceof Row live) {
            return live;
        }
        Row row = core.rows.get(end.rel, core.plan.open(end.row));
        Tau after = endOf(end.tau);
        if (!row.rel.isGuardOnACycle || row.stateAt(after).live(row.rel) == null) {
            return null;
        }
        row.events.stream()
                .map(event -> event.tau)
                .filter(tau -> tau.isAfter(after) && row.stateAt(tau).live(row.rel) == null)
                .findFirst()
                .ifPresent(gone -> formerEnds.put(row, gone));
        return formerEnds.containsKey(row) ? row : null;
    }

    private @Nullable Row liveRow(Change change) {
        Row row = core.rows.get(change.rel, core.plan.open(change.row));
        core.rows.reach(row, change.tau.txn());
        return row.state().live(row.rel) != null ? row : null;
    }

    private static Tau endOf(Tau tau) {
        return tau.inRound(Tau.ROUNDS - 1);
    }

    boolean isEmpty() {
        return afterEnds.isEmpty() && updates.isEmpty() && takenBack.isEmpty();
    }

    /** Afterwards: a start and an end for each row or value that has gone. */
    List<Change> toLog() {
        afterEnds.values().removeIf(rows -> !rows.isOneTakenBack());
        updates.values().removeIf(update -> !update.rows.isOneTakenBack());
        takenBack.removeIf(start -> !hasNeverCome(start) || isGivenAnew(start));
        if (isEmpty()) {
            return List.of();
        }
        // A copy that is kept needs the guards for its way home.
        boolean keepsACopy =
                !takenBack.isEmpty() || afterEnds.keySet().stream().anyMatch(row -> !row.rel.isGuardOnACycle);
        ends.keySet().removeIf(row -> !afterEnds.containsKey(row) && !(keepsACopy && row.rel.isGuardOnACycle));
        List<Change> changes = new ArrayList<>();
        Tau now = core.clock.forEdition();
        ends.forEach((row, end) -> changes.addAll(keepRow(row, end, formerEnds.getOrDefault(row, now))));
        updates.forEach((row, update) -> changes.addAll(keepValues(row, update, now)));
        for (Change start : takenBack) {
            Claim kept = KeptGuard.of(start.rel, start.body);
            changes.addAll(Change.between(rowOf(start), kept, start.tau, kept.ended(false), now));
        }
        return changes;
    }

    private List<Change> keepRow(Row row, Change end, Tau until) {
        core.rows.reach(row, end.tau.txn());
        Tau gone = whenGone(row, end.tau);
        if (row.state().live(row.rel) == null
                && gone.isSome()
                && row.stateAt(gone.previous()).live(row.rel) instanceof Life life
                && life.statements().getFirst().claim() instanceof Claim last
                && last.birth().isSome()
                && !hasOnlyGotANumber(row, last, gone)
                && !KeptGuard.hasFollowed(
                        new Tables(core.plan, core.rows.present().before(endOf(gone))), row.rel, row.key, last)) {
            Claim kept = KeptGuard.of(row.rel, last);
            boolean isDeleted = end.kind == State.END && end.body.birth().isSome();
            return Change.between(row, kept, gone, kept.ended(isDeleted), until);
        }
        return List.of();
    }

    /** Whether its row goes on under another key, by a new number or by what this peer has done itself. That is no end of a visit. */
    private boolean hasOnlyGotANumber(Row row, Claim last, Tau gone) {
        return (gone.origin() == core.plan.self || row.rel.isParent)
                && !row.rel.isGuardOnACycle
                && new Tables(core.plan, core.rows.present().before(endOf(gone)))
                        .liveKeysOf(row.rel, row.key, last.birth())
                        .findAny()
                        .isPresent();
    }

    private List<Change> keepValues(Row row, Update update, Tau now) {
        Tau from = update.tau;
        core.rows.reach(row, from.txn());
        return KeptGuard.values(row.rel, row.key, update.without, row.stateAt(endOf(from))) instanceof Claim kept
                ? Change.between(row, kept, from, Claim.NOTHING, now)
                : List.of();
    }

    /** The first tau, from one end on and in its transaction, at which no support is left; or 0. The ends of several routes come in any order. */
    private static Tau whenGone(Row row, Tau end) {
        return row.events.stream()
                .map(event -> event.tau)
                .filter(tau -> tau.isOfSameTxn(end)
                        && tau.isAtLeast(end)
                        && row.stateAt(tau).live(row.rel) == null)
                .findFirst()
                .orElse(Tau.NONE);
    }
}
