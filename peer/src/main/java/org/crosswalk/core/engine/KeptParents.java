package org.crosswalk.core.engine;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Row;
import org.crosswalk.model.value.Tau;

/**
 * A new mapping sends nothing that had ended before it. So a delete that was made earlier, and comes later, takes a row back as if it had
 * never come, and leaves nothing to hold for the children that it has got here. This peer therefore logs such a parent with an end that
 * belongs to the late transaction. No other peer hears of either.
 */
final class KeptParents {
    private record Parent(Change retraction, Claim claim) {}

    private final Tau wave;
    private final Map<Row, Parent> parents = new LinkedHashMap<>(0);

    /** Before a wave's changes are applied. */
    KeptParents(Core core, Tau wave, List<Change> changes) {
        this.wave = wave;
        for (Change change : changes) {
            if (change.count < 0
                    && change.tau.isEdition()
                    && wave.isBefore(change.tau)
                    && change.rel.isParent
                    && change.body.exists()) {
                Row row = core.rows.get(change.rel, core.plan.open(change.row));
                if (row.state().live(row.rel) instanceof Life life) {
                    parents.putIfAbsent(
                            row, new Parent(change, life.statements().getFirst().claim()));
                }
            }
        }
    }

    /**
     * At the source of a new mapping: if readers still see a parent that has ended, its children would go without it. So it is given for one hop.
     */
    static List<Change> stillSeen(Core core, Row row, Tau edition) {
        if (row.state().live(row.rel) != null
                || !(core.visibility.state(row).live(row.rel) instanceof Life seen)
                || row.events.stream().noneMatch(core.visibility::isHeld)) {
            return List.of();
        }
        return Change.briefly(
                row,
                Claim.patch(seen.birth(), Claim.STILL_SEEN, new Cell[0]),
                edition.next(),
                Tau.ROUNDS_OF_A_HOP,
                edition,
                edition);
    }

    boolean isEmpty() {
        return parents.isEmpty();
    }

    /** Afterwards: a start and an end for each that has gone without a trace. */
    List<Change> toLog() {
        List<Change> changes = new ArrayList<>(0);
        parents.forEach((row, parent) -> {
            if (row.state().lives(row.rel).isEmpty()) {
                changes.addAll(
                        Change.briefly(row, parent.claim, parent.retraction.tau, 1, parent.retraction.txn, wave));
            }
        });
        return changes;
    }
}
