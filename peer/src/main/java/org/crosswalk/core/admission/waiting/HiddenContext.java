package org.crosswalk.core.admission.waiting;

import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Statement;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Row;
import org.crosswalk.model.value.Tau;

/**
 * A sender speaks as if all that it knows had arrived, and leaves out the values that this peer has by another route. Readers lack the
 * events of hidden waves. So a change needs those waves without which readers would make something else of it.
 */
record HiddenContext(Visibility visibility, Row row, Change change) {
    /** Before the change is stored. */
    void addNeeds(Tau wave, Set<Tau> needs) {
        for (Event event : row.events) {
            if (visibility.pendingWave(event.died != 0 ? event.died : event.born) instanceof Tau other
                    && !other.equals(wave)
                    && isNeeded(event)) {
                needs.add(other);
            }
        }
    }

    private boolean isNeeded(Event event) {
        if (change.count < 0) {
            return row.rel.isParent
                    && isSupport(change.kind, change.body)
                    && event.stands()
                    && isSupport(event.kind, event.body);
        }
        if (SetbackFinder.isOfSameStatement(event.source, change)) {
            return event.died != 0 && wouldCoverIt(event);
        }
        return event.stands() && event.txn.isAtMost(change.txn) && (isLeftTo(event) || bringsItsRowToThisKey(event));
    }

    /** Whether the change is an edit without a row of its own, and readers still have the row that it is for under a former key. */
    private boolean bringsItsRowToThisKey(Event event) {
        Claim body = change.body;
        boolean isPatch =
                change.kind == State.START ? !body.exists() : change.kind == State.CHANGE && body.is(Claim.OF_PATCH);
        return (change.kind == State.ERASE || (isPatch && !body.is(Claim.LATE | Claim.FOLLOWS)))
                && isSupport(event.kind, event.body)
                && event.body.is(Claim.MOVED)
                && event.body.birth().equals(body.birth());
    }

    /** A parent's children stay when one start of it is taken back, if there is another. */
    private static boolean isSupport(int kind, Claim body) {
        return kind == State.START && body.exists();
    }

    /** Until its retraction shows, readers still fold it. */
    private boolean wouldCoverIt(Event retracted) {
        return retracted.kind == State.END || (retracted.kind == State.START && retracted.tau.isAfter(change.tau));
    }

    /** Whether an event of another route gives what the change leaves out or takes away, or ends a support that was not told to, or the row to which a return no longer goes. */
    private boolean isLeftTo(Event event) {
        Claim body = change.body;
        return switch (change.kind) {
            case State.START ->
                body.exists()
                        && event.kind == State.START
                        && event.body.birth().equals(body.birth())
                        && columns(event).anyMatch(column -> body.cell(column) == null);
            case State.CHANGE ->
                columns(event)
                        .anyMatch(column ->
                                Cell.GONE.equals(body.cell(column)) ? repeats(event, column) : outlives(event, column));
            case State.END ->
                body.root().isNone()
                        && ((event.body.exists()
                                        && (body.exists() ? event.kind != State.CHANGE : event.kind == State.END))
                                || columns(event).anyMatch(column -> repeats(event, column)));
            default -> false;
        };
    }

    /** Whether the change ends a correction on its route, and the event has a later value. No other route then brings that correction again. */
    private boolean outlives(Event event, int column) {
        return event.body.cell(column) instanceof Cell later
                && Stream.iterate(change.body.cell(column), Objects::nonNull, Cell::next)
                        .anyMatch(ended -> ended.isTombstone() && ended.age().isBefore(later.age()));
    }

    /** Those to which an event gives a real value. */
    private static IntStream columns(Event event) {
        return IntStream.range(0, event.body.cells().length)
                .filter(column -> event.body.cell(column) instanceof Cell cell
                        && cell.value().isReal());
    }

    /** Whether an event gives a column the edit that the change's statement has given it so far, or one that has made that correction needless. */
    private boolean repeats(Event event, int column) {
        return row.stateAt(change.tau.previous()).inputs().stream()
                .filter(input -> SetbackFinder.isOfSameStatement(input.source(), change))
                .map(Statement::claim)
                .anyMatch(said -> said.cell(column) instanceof Cell mine
                        && event.body.cell(column) instanceof Cell theirs
                        && (mine.author().equals(theirs.author())
                                || (mine.isCorrection() && mine.age().isBefore(theirs.age()))));
    }
}
