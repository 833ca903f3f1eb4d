package org.crosswalk.core.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.CorrectedKey;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Statement;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * A neighbour that has heard of an own update may stop giving the value that this replaced. It gives that again once it hears of the undo.
 * An own edit shows at once, so until then readers see what the neighbour gave before the update.
 */
record UnansweredUndos(Rows rows, Visibility visibility, Row row) {
    /** One cell of one source's statement, and the item in which the update was made. */
    private record Gap(Row edited, Tau update, long source, int column) {}

    /** From this tau on, the row's events are needed to tell a gap. */
    Tau first() {
        Tau first = Tau.NEVER;
        for (Gap gap : gaps()) {
            first = Tau.min(first, gap.update);
        }
        return first;
    }

    /** Takes the fold of the events that show. */
    State filled(State folded) {
        List<Gap> gaps = gaps();
        for (int i = 0; i < folded.inputs().size(); i++) {
            if (folded.inputs().get(i) instanceof Statement input
                    && input.claim().is(Claim.MOVED)
                    && !input.isOwn()) {
                addGapsOfMoved(input, gaps);
            }
        }
        State state = folded;
        for (Gap gap : gaps) {
            state = filled(state, gap);
        }
        return state;
    }

    private List<Gap> gaps() {
        List<Gap> gaps = new ArrayList<>(0);
        for (int at = 0; at < row.events.size(); at++) {
            Event event = row.events.get(at);
            if (event.kind == State.UNDO && !row.rel.isBindings() && visibility.shows(event)) {
                addGaps(
                        event.body.latest(),
                        row.events.subList(0, at),
                        row.events.subList(at + 1, row.events.size()),
                        gaps);
            }
        }
        return gaps;
    }

    private void addGaps(Tau update, List<Event> beforeUndo, List<Event> afterUndo, List<Gap> gaps) {
        List<Event> between = beforeUndo.reversed().stream()
                .takeWhile(event -> event.tau.isAtLeast(update))
                .toList();
        plainColumns()
                .filter(column -> between.stream()
                        .anyMatch(event ->
                                (event.kind == State.EDIT || (event.kind == State.START && event.source == State.OWN))
                                        && event.txn.equals(update)
                                        && event.body.cell(column) != null))
                .forEach(column -> between.stream()
                        .filter(event -> event.isFromNeighbour()
                                && !event.tau.isEdition()
                                && restates(event, column)
                                && isOnlyEcho(event.body.cell(column), update))
                        .filter(event -> afterUndo.stream()
                                .noneMatch(answer -> answer.source == event.source
                                        && restates(answer, column)
                                        && visibility.shows(answer)))
                        .forEach(event -> gaps.add(new Gap(row, update, event.source, column))));
    }

    /** The update and its undo are under the key that the row had then. */
    private void addGapsOfMoved(Statement moved, List<Gap> gaps) {
        plainColumns().forEach(column -> {
            if (moved.claim().cell(column) instanceof Cell echo
                    && echo.isCorrection()
                    && !visibility.isRemote(echo.author())) {
                itemsOf(moved.claim()).stream()
                        .filter(former -> !former.id.equals(row.id) || CorrectedKey.isShownBy(moved.claim()))
                        .filter(former -> showsUndo(former, echo.author()))
                        .forEach(former -> gaps.add(new Gap(former, echo.author(), moved.source(), column)));
            } else if (moved.claim().cell(column) == null && CorrectedKey.isShownBy(moved.claim())) {
                // The undo of a number has brought the row back here, and the undo of the update has ended the echo.
                row.events.reversed().stream()
                        .filter(event -> event.kind == State.EDIT
                                && event.source == State.OWN
                                && event.body.cell(column) != null)
                        .map(event -> event.txn)
                        .filter(update -> row.events.stream().anyMatch(event -> undoes(event, update)))
                        .findFirst()
                        .ifPresent(update -> gaps.add(new Gap(row, update, moved.source(), column)));
            }
        });
    }

    private List<Row> itemsOf(Claim support) {
        return rows.find(row.rel.byBirth, List.of(Rel.entryOfBirth(support.birth())), null, Integer.MAX_VALUE);
    }

    private boolean undoes(Event event, Tau update) {
        return event.kind == State.UNDO && event.body.latest().equals(update) && visibility.shows(event);
    }

    private boolean showsUndo(Row item, Tau update) {
        rows.reach(item, update);
        return item.events.stream().anyMatch(event -> undoes(event, update));
    }

    /** A row never lacks its name or a reference. */
    private IntStream plainColumns() {
        Rel rel = row.rel;
        return IntStream.range(0, rel.width)
                .filter(column -> rel.keyPlace[column] < 0 && !rel.isReference[column] && !rel.isName(column));
    }

    private static boolean restates(Event event, int column) {
        return !event.counted
                && (event.kind == State.START || (event.kind == State.CHANGE && event.body.cell(column) != null));
    }

    private static boolean isOnlyEcho(@Nullable Cell said, Tau update) {
        return said == null
                || said.equals(Cell.GONE)
                || (said.author().equals(update) && isOnlyEcho(said.next(), update));
    }

    private State filled(State state, Gap gap) {
        if (!(state.statementOf(gap.source) instanceof Statement now)
                || !isOnlyEcho(now.claim().cell(gap.column), gap.update)) {
            return state;
        }
        Cell[] cells = new Cell[row.rel.width];
        cells[gap.column] = givenBefore(gap.update, gap, now.claim());
        return state.next(
                row.rel,
                state.txn(),
                gap.source,
                State.CHANGE,
                Claim.patch(now.claim().birth(), 0, cells));
    }

    /** The last value that the source had given by then, and has not taken back. */
    private @Nullable Cell givenBefore(Tau txn, Gap gap, Claim now) {
        Row item = itemBefore(txn, gap.edited, now);
        for (Statement old : visibility.stateBefore(item, txn).inputs()) {
            // A row that follows its parent here is given by this peer, with what its source has said.
            if ((old.source() >> Integer.SIZE == gap.source >> Integer.SIZE || CorrectedKey.isShownBy(now))
                    && old.claim().birth().equals(now.birth())
                    && old.claim().route().equals(now.route())
                    && (old.source() == gap.source
                            || now.cell(gap.column) != null
                            || CorrectedKey.isShownBy(now)
                            || !item.id.equals(gap.edited.id))
                    && old.claim().cell(gap.column) instanceof Cell given) {
                if (!isTakenBack(given, old.source(), gap)) {
                    return given;
                }
                return given.age().isBefore(txn) ? givenBefore(given.age(), gap, now) : null;
            }
        }
        return null;
    }

    /** The row may have had another key then. */
    private Row itemBefore(Tau txn, Row edited, Claim now) {
        return wasThere(edited, txn) || !now.is(Claim.MOVED)
                ? edited
                : itemsOf(now).stream()
                        .filter(item -> wasThere(item, txn))
                        .findFirst()
                        .orElse(edited);
    }

    private boolean wasThere(Row item, Tau txn) {
        rows.reach(item, txn);
        return visibility.stateBefore(item, txn).inputs().stream()
                .anyMatch(input -> input.claim().exists());
    }

    /** Whether another peer's transaction has left nothing but the echo of an own update. */
    private boolean leavesALaterEcho(Event event, Cell said) {
        return visibility.isRemote(event.txn) && !visibility.isRemote(said.author()) && isOnlyEcho(said, said.author());
    }

    /** It has stopped giving it for another reason than the update. */
    private boolean isTakenBack(Cell given, long source, Gap gap) {
        return List.copyOf(gap.edited.events).stream()
                .anyMatch(event -> event.source == source
                        && event.kind == State.CHANGE
                        && event.txn.isAfter(gap.update)
                        && event.body.cell(gap.column) instanceof Cell said
                        && (isOnlyEcho(said, gap.update) || leavesALaterEcho(event, said))
                        && visibility.shows(event)
                        && visibility.stateBefore(gap.edited, event.tau).statementOf(source) instanceof Statement last
                        && given.equals(last.claim().cell(gap.column)));
    }
}
