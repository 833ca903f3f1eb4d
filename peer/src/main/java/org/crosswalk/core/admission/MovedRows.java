package org.crosswalk.core.admission;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.CorrectedKey;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Statement;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** A row comes to a new key with its latest values. Where an update that is held or still to show has given one, readers see the value that this replaced under the old key. */
public record MovedRows(Rows rows, Visibility visibility) {
    /** Lists the rows that a held transaction updates by their births, if any of them can have moved since. */
    public void index(Tau txn, List<Part> parts, Function<Key, Row> reader) {
        if (rows.needing(txn).stream().map(reader).anyMatch(row -> rows.hasMoves(row.rel))) {
            parts.stream()
                    .flatMap(part -> part.rows().stream())
                    .map(reader)
                    .forEach(row -> row.events.stream()
                            .filter(event -> event.txn.equals(txn) && event.kind == State.CHANGE)
                            .forEach(event -> rows.index(row, row.rel.byBirth, entry(event))));
        }
    }

    private static List<Value> entry(Event event) {
        return List.of(Rel.entryOfBirth(event.body.birth()));
    }

    boolean bringsHeldValue(Event event) {
        return event.kind == State.START
                && event.body.is(Claim.MOVED)
                && visibility.hasHolds()
                && event.body.needs(event.txn).any(visibility::isHeld);
    }

    /**
     * Of a support that shows a row under a corrected key from this tau on: the events of the stored row that are still to show. There are none if readers
     * do not have that row yet.
     */
    public List<Event> pendingBefore(Rel rel, Tau tau, Claim support) {
        if (!CorrectedKey.isShownBy(support)) {
            return List.of();
        }
        Row stored = rows.get(rel, support.homes().getFirst().key());
        List<Event> pending = stored.events.stream()
                .filter(event -> event.tau.isBefore(tau.txn()) && event.stands() && visibility.isPending(event.born))
                .toList();
        return pending.isEmpty() || asStored(rel, tau, support) == null ? List.of() : pending;
    }

    /** What readers have of it under its stored key, by the same route if possible. */
    private @Nullable Claim asStored(Rel rel, Tau tau, Claim support) {
        Row stored = rows.get(rel, support.homes().getFirst().key());
        rows.reach(stored, tau.txn().previous());
        return visibility.stateBefore(stored, tau.txn()).inputs().stream()
                .map(Statement::claim)
                .filter(shown -> shown.exists() && shown.birth().equals(support.birth()))
                .max(Comparator.comparing(shown -> shown.route().equals(support.route())))
                .orElse(null);
    }

    /** An own new number shows at once with all its children, also with one whose regrade is still on its way. */
    boolean bringsPendingValue(Row row, Event event) {
        return event.kind == State.START
                && CorrectedKey.isShownBy(event.body)
                && !visibility.isRemote(visibility.writer(event))
                && !pendingBefore(row.rel, event.tau, event.body).isEmpty();
    }

    Tau firstWithPendingValue(Row row) {
        for (Event event : row.events) {
            if (bringsPendingValue(row, event)) {
                return event.tau;
            }
        }
        return Tau.NEVER;
    }

    private Event withShownValues(Row row, Event event) {
        Claim shown = requireNonNull(asStored(row.rel, event.tau, event.body));
        Cell[] cells = event.body.cells().clone();
        for (int c = 0; c < cells.length; c++) {
            cells[c] = row.rel.keyPlace[c] < 0 ? shown.cell(c) : cells[c];
        }
        return event.saying(event.body.withCells(cells));
    }

    /** A held value stays where it has replaced none, or several that differ. The move is then held with it. */
    Event asShown(Row row, Event event) {
        if (bringsPendingValue(row, event)) {
            return withShownValues(row, event);
        } else if (!bringsHeldValue(event)) {
            return event;
        }
        Cell[] cells = event.body.cells().clone();
        for (int c = 0; c < cells.length; c++) {
            Set<Optional<Cell>> replaced = cells[c] == null ? Set.of() : replaced(row.rel, event, c, cells[c]);
            cells[c] = replaced.size() == 1 ? replaced.iterator().next().orElse(null) : cells[c];
        }
        return event.saying(event.body.withCells(cells));
    }

    private Set<Optional<Cell>> replaced(Rel rel, Event move, int column, Cell brought) {
        Set<Optional<Cell>> replaced = new HashSet<>(2);
        for (Row former : rows.find(rel.byBirth, entry(move), null, Integer.MAX_VALUE)) {
            rows.reach(former, Tau.NONE);
            for (Event update : former.events) {
                if (update.kind == State.CHANGE
                        && update.txn.isBefore(move.txn)
                        && update.body.birth().equals(move.body.birth())
                        && update.body.cell(column) instanceof Cell given
                        && given.isSameEdit(brought)
                        && visibility.hasHadItsTurn(update)
                        && visibility.isHeld(update.txn)
                        && visibility
                                        .stateBefore(former, Tau.min(update.tau, move.tau))
                                        .statementOf(update.source)
                                instanceof Statement earlier) {
                    replaced.add(Optional.ofNullable(earlier.claim().cell(column)));
                }
            }
        }
        return replaced;
    }
}
