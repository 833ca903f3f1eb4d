package org.crosswalk.core.admission.holds;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.admission.Part;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.meaning.PassedKeys;
import org.crosswalk.core.meaning.Premise;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Statement;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.replay.Tally;
import org.crosswalk.core.store.Batch;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** Finds the transactions that cannot do without a held one. */
final class HeldWith {
    private HeldWith() {}

    /**
     * The first that shows in an item, or none. It brings a value that was computed from the held one, inserts or deletes
     * a row under a key that only the hold keeps, updates a row that only the held one supports, or ends one that it moves.
     * Of a counted claim, only those follow who have edited its row, or who bring a newcomer under a key that only the hold keeps.
     * An own one is held only for the last, behind an own insert.
     */
    static Tau first(Row row, Rows rows, Visibility visibility, int self) {
        List<Tau> found = new ArrayList<>(1);
        Map<Tau, State> shownBefore = new HashMap<>();
        visibility.forEachShown(row, (shown, event) -> {
            shownBefore.putIfAbsent(event.tau.txn(), shown);
            // A transaction that is partly archived was looked at when it was all in hand.
            if (found.isEmpty()
                    && !visibility.isHeld(event)
                    && event.tau.txn().isAfter(row.baseTau)
                    && (event.txn.origin() == self
                            ? followsOwnInsert(row, event, visibility)
                            : follows(row, shownBefore.getOrDefault(event.tau.txn(), shown), event, visibility))) {
                found.add(event.txn);
            } else if (found.isEmpty()
                    && isCountedNewcomer(
                            row, shownBefore.getOrDefault(event.tau.txn(), shown), event, rows, visibility)) {
                shownMatches(row, event, rows.batch, visibility)
                        .filter(txn -> txn.origin() != self)
                        .limit(1)
                        .forEach(found::add);
            } else if (found.isEmpty() && heldBringer(row, event, rows, visibility) instanceof Tau held) {
                shownMatches(row, event, rows.batch, visibility)
                        .filter(txn -> txn.origin() != self && txn.isAfter(held))
                        .limit(1)
                        .forEach(found::add);
            }
        });
        row.events.stream()
                .filter(event -> event.counted && event.txn.origin() != self && editsHeldClaim(event, visibility))
                .forEach(event -> found.add(event.txn));
        return found.stream().min(Tau::compareTo).orElse(Tau.NONE);
    }

    /** A row that is only gathered from others is no newcomer, unless the one before it has got a new number, or a value tells the two apart. */
    private static boolean isCountedNewcomer(Row row, State shown, Event event, Rows rows, Visibility visibility) {
        return event.counted
                && isSupport(event)
                && !row.rel.isBindings()
                && event.tau.txn().isAfter(row.baseTau)
                && mayHaveHeldBefore(row, event, visibility)
                && meetsKeptKey(
                        event,
                        shown.live(row.rel),
                        row.stateAt(event.tau.txn().previous()).live(row.rel))
                && ((event.body.latest().isSome() && event.body.member().isNone())
                        || isAnother(row, requireNonNull(shown.live(row.rel)), event.tau.txn(), rows, visibility));
    }

    private static boolean isAnother(Row row, Life visible, Tau txn, Rows rows, Visibility visibility) {
        return row.stateAt(txn.previous()).lives(row.rel).stream()
                .anyMatch(ghost -> ghost.births().has(visible.birth())
                        && (PassedKeys.hasGoneWithItsMembers(
                                        row.rel, ghost, rows.present().before(txn))
                                || PassedKeys.isGatheredForAnother(
                                        row.rel,
                                        new Image.Piece(row.key, ghost),
                                        new Tables(
                                                visibility.copies().plan(),
                                                rows.present().before(txn.inRound(Tau.ROUNDS))))));
    }

    /** A held transaction that has brought this gathered row, if what the peer's own mappings make of that cannot show without it. Else null. */
    private static @Nullable Tau heldBringer(Row row, Event repeat, Rows rows, Visibility visibility) {
        if (!repeat.counted || !isSupport(repeat) || !row.rel.isReadHere) {
            return null;
        }
        Premise course = new Premise(row.rel, row.key);
        return List.copyOf(row.events).stream()
                .filter(first ->
                        first.counted && isSupport(first) && first.tau.txn().isAfter(row.baseTau))
                .filter(first -> visibility.hasHadItsTurn(first) && visibility.isHeld(first.txn))
                .map(first -> first.txn)
                .filter(txn -> course.hasMoreThanCopies(visibility.copies().plan(), rows.present(), txn))
                .findFirst()
                .orElse(null);
    }

    /** The transactions by whose matches a counted claim shows. */
    private static Stream<Tau> shownMatches(Row row, Event start, Batch batch, Visibility visibility) {
        return new Tally(batch, Tally.id(row, start.feed(), start.body))
                .ever()
                .filter(entry -> entry.sum() > 0)
                .map(entry -> start.body.heldWith(entry.tau(), false))
                .filter(txn -> !visibility.isHeld(visibility.writer(txn, start.feed()))
                        && Part.allOf(batch, txn).stream().anyMatch(part -> !visibility.isPending(part.serial())));
    }

    private static boolean editsHeldClaim(Event counted, Visibility visibility) {
        return visibility.hasHadItsTurn(counted)
                && !visibility.isHeld(counted.txn)
                && counted.body.needs(Tau.NONE).has(counted.txn)
                && counted.body.needs(counted.txn).any(visibility::isHeld);
    }

    private static boolean follows(Row row, State shown, Event event, Visibility visibility) {
        if (event.counted) {
            return false;
        } else if (endsAHeldMove(row, event, visibility)
                || (event.kind != State.END && event.body.needs(event.txn).any(visibility::isHeld))) {
            return true;
        }
        boolean givesValues = (event.kind == State.START || event.kind == State.CHANGE) && event.body.isForReaders();
        if (row.rel.isBindings() || !(givesValues || isBurial(event)) || !mayHaveHeldBefore(row, event, visibility)) {
            return false;
        }
        Life visible = shown.live(row.rel);
        State real = row.stateAt(event.tau.txn().previous());
        Life before = real.live(row.rel);
        if (event.kind == State.CHANGE
                && shown.statementOf(event.source) instanceof Statement seen
                && real.statementOf(event.source) instanceof Statement said
                && dropsKeptValue(row.rel, event, seen.claim(), said.claim())) {
            return true;
        }
        return startsOrBuries(event)
                ? meetsKeptKey(event, visible, before)
                : updatesHiddenRow(event, shown.missesChange(event.source, real) ? null : visible, before)
                        && row.events.stream()
                                .noneMatch(other -> other.tau.isOfSameTxn(event.tau)
                                        && isSupport(other)
                                        && visibility.shows(other));
    }

    /** An update says all rivals of its cell anew. Those may lack another origin's value that only a hold keeps, and that it does not beat. */
    private static boolean dropsKeptValue(Rel rel, Event update, Claim seen, Claim said) {
        return IntStream.range(0, rel.width)
                .filter(column -> update.body.cell(column) != null)
                .anyMatch(column -> rivals(seen.cell(column))
                        .filter(kept -> kept.kind() == Cell.Kind.ENTERED
                                && kept.author().origin() != update.txn.origin())
                        .anyMatch(kept -> rivals(said.cell(column))
                                        .noneMatch(
                                                other -> other.kind() != Cell.Kind.NULL && isOrBeats(rel, other, kept))
                                && rivals(update.body.cell(column)).noneMatch(other -> isOrBeats(rel, other, kept))));
    }

    private static Stream<Cell> rivals(@Nullable Cell chain) {
        return Stream.iterate(chain, Objects::nonNull, Cell::next);
    }

    private static boolean isOrBeats(Rel rel, Cell one, Cell other) {
        return one.age().isAtLeast(other.age()) && rel.rank(one.author()) >= rel.rank(other.author());
    }

    /** Readers still see the row under its former key, which this end does not reach. A start ends what its source has said too. */
    private static boolean endsAHeldMove(Row row, Event end, Visibility visibility) {
        return (end.kind == State.END || end.kind == State.START)
                && row.stateAt(end.tau.txn().previous()).statementOf(end.source) instanceof Statement ended
                && ended.claim().movers().any(visibility::isHeld);
    }

    private static boolean followsOwnInsert(Row row, Event event, Visibility visibility) {
        Tau insert = event.body.birth().txn();
        return event.kind == State.EDIT
                && !row.rel.isBindings()
                && insert.origin() == event.txn.origin()
                && visibility.isHeld(insert)
                && row.stateAt(event.tau.txn().previous()).live(row.rel) instanceof Life life
                && life.births().has(event.body.birth());
    }

    private static boolean isSupport(Event event) {
        return event.kind == State.START && event.body.exists();
    }

    /** A delete at the row's origin. */
    private static boolean isBurial(Event event) {
        return event.kind == State.END
                && event.body.exists()
                && event.body.birth().isSome();
    }

    private static boolean startsOrBuries(Event event) {
        return isSupport(event) || isBurial(event);
    }

    private static boolean mayHaveHeldBefore(Row row, Event event, Visibility visibility) {
        return row.shownBase != row.base
                || row.events.stream()
                        .anyMatch(other -> other.tau.isBefore(event.tau)
                                && (visibility.isHeld(other) || visibility.alters(other)));
    }

    private static boolean meetsKeptKey(Event event, @Nullable Life visible, @Nullable Life before) {
        return visible != null
                && !visible.births().has(event.body.birth())
                && (before == null || !before.births().has(visible.birth()))
                && visible.since().isBefore(event.tau.txn());
    }

    @SuppressWarnings("ReferenceEquality") // GONE is a marker.
    private static boolean updatesHiddenRow(Event event, @Nullable Life visible, @Nullable Life before) {
        return before != null
                && (visible == null || !visible.births().any(before.births()::has))
                && Arrays.stream(event.body.cells()).anyMatch(cell -> cell != null && cell != Cell.GONE)
                && (event.body.birth().isNone() || before.births().has(event.body.birth()));
    }
}
