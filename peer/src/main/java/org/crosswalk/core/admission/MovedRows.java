package org.crosswalk.core.admission;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Statement;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** A row comes to a new key with its latest values. Where a held update has given one, readers see the value that this replaced under the old key. */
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

    /** A held value stays where it has replaced none, or several that differ. The move is then held with it. */
    Event asShown(Row row, Event event) {
        if (!bringsHeldValue(event)) {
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
