package org.crosswalk.core.engine;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.KeptGuard;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Row;
import org.crosswalk.model.value.Tau;

/**
 * Ends a visit when this peer hears of that, if the enrolment has meanwhile let newer rows through. In the order of stamps those would never have
 * reached the host, and its corrections of them would find no row and leave home. So this peer logs that the guard has lasted until now.
 */
final class KeptGuards {
    /** A guard with more readers, such as that of a whole course, may be taken to have no newer one. */
    private static final int MOST_READERS = 256;

    private final Core core;
    private final Map<Row, Change> ends = new LinkedHashMap<>(0);

    /** Before a wave's changes are applied. */
    KeptGuards(Core core, List<Change> changes) {
        this.core = core;
        for (Change change : changes) {
            if (change.rel.isGuardOnACycle && change.count > 0 && endsARow(change) && !change.tau.isEdition()) {
                Row row = core.rows.get(change.rel, core.plan.open(change.row));
                core.rows.reach(row, change.tau.txn());
                if (row.state().live(row.rel) != null && core.replay.isReadByALaterRow(row, change.tau, MOST_READERS)) {
                    ends.merge(row, change, (one, other) -> one.tau.isAfter(other.tau) ? one : other);
                }
            }
        }
    }

    private static boolean endsARow(Change change) {
        return change.kind == State.END
                ? change.body.exists()
                : change.kind == State.ERASE && change.body.cells().length == 0;
    }

    boolean isEmpty() {
        return ends.isEmpty();
    }

    /** Afterwards: a start and an end for each that has gone. */
    List<Change> toLog() {
        List<Change> changes = new ArrayList<>(0);
        Tau now = ends.isEmpty() ? Tau.NONE : core.clock.forEdition();
        ends.forEach((row, end) -> {
            core.rows.reach(row, end.tau.txn());
            Tau gone = whenGone(row, end.tau);
            if (row.state().live(row.rel) == null
                    && gone.isSome()
                    && row.stateAt(gone.previous()).live(row.rel) instanceof Life life
                    && life.statements().getFirst().claim() instanceof Claim last
                    && last.birth().isSome()) {
                Claim kept = KeptGuard.of(last);
                boolean isDeleted = end.kind == State.END && end.body.birth().isSome();
                changes.addAll(Change.between(row, kept, gone, kept.ended(isDeleted), now));
            }
        });
        return changes;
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
