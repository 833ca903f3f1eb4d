package org.crosswalk.core.admission;

import java.util.Arrays;
import java.util.Objects;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Statement;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Row;
import org.jspecify.annotations.Nullable;

/**
 * An edition computes only a cell's present value anew. If that is held, the one before it is of the old scale, and would be misread among
 * the others. So readers see none.
 */
final class OldScales {
    private OldScales() {}

    static boolean mayRescale(Event event) {
        return event.tau.isEdition() && event.kind == State.CHANGE;
    }

    /** What shows in place of a held event, which is mostly nothing. */
    static @Nullable Event inPlaceOf(Row row, Event held) {
        if (!mayRescale(held)
                || row.rel.isBindings()
                || !row.rel.hasRows
                || !(row.stateAt(held.tau.previous()).statementOf(held.source) instanceof Statement old)) {
            return null;
        }
        Cell[] cleared = new Cell[held.body.cells().length];
        for (int c = 0; c < cleared.length; c++) {
            if (!row.rel.isReference[c]
                    && held.body.cell(c) instanceof Cell now
                    && old.claim().cell(c) instanceof Cell before
                    && now.author().equals(before.author())
                    && !now.value().equals(row.rel.table.columns().get(c).type().fitOrKeep(before.value()))) {
                cleared[c] = Cell.GONE;
            }
        }
        return Arrays.stream(cleared).allMatch(Objects::isNull)
                ? null
                : held.saying(Claim.patch(held.body.birth(), 0, cleared));
    }
}
