package org.crosswalk.core.engine;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.value.Tau;

/**
 * An own transaction's events are made from the rows as they are now. They mean the same at an earlier stamp only if those rows have had their
 * births, keys, names and parents since then, and if all that they replace is older.
 */
final class EarliestStamp {
    private final Rows rows;
    private final Tau wanted;
    private Tau bound = Tau.NONE;

    private EarliestStamp(Rows rows, Tau wanted) {
        this.rows = rows;
        this.wanted = wanted;
    }

    /** The latest other transaction that must come first, unless that is before the wanted stamp anyway. */
    static Tau boundOf(
            Tau wanted, List<Change> changes, List<Edit.Expect> expects, Plan plan, Rows rows, Tables shown) {
        EarliestStamp earliest = new EarliestStamp(rows, wanted);
        for (Edit.Expect expect : expects) {
            if (shown.row(plan.rel(expect.table().name()), expect.key()) instanceof Image row) {
                row.parts().forEach(part -> earliest.follow(rows.get(row.rel(), part.key())));
            }
        }
        for (Change change : changes) {
            earliest.follow(rows.get(change.rel, change.row));
            earliest.follow(change.body.latest());
            Stream.of(change.body.cells()).filter(Objects::nonNull).forEach(cell -> {
                earliest.follow(cell.saw());
                earliest.follow(cell.age());
            });
        }
        return earliest.bound;
    }

    private void follow(Row item) {
        rows.reach(item, wanted);
        item.events.stream()
                .filter(event -> event.tau.isAfter(wanted) && !onlySetsValues(item.rel, event))
                .forEach(event -> follow(event.tau));
    }

    private static boolean onlySetsValues(Rel rel, Event event) {
        return !rel.isBindings()
                && (event.kind == State.CHANGE
                        || event.kind == State.EDIT
                        || (event.kind == State.START && !event.body.exists()))
                && IntStream.range(0, event.body.cells().length)
                        .noneMatch(c -> event.body.cell(c) != null
                                && (rel.keyPlace[c] >= 0 || rel.isName(c) || rel.isReference[c]));
    }

    private void follow(Tau other) {
        if (other.txn().isAfter(wanted)) {
            bound = Tau.max(bound, other);
        }
    }
}
