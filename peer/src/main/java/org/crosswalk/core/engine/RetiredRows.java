package org.crosswalk.core.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.crosswalk.core.delivery.Link;
import org.crosswalk.core.replay.Change;
import org.crosswalk.model.value.Tau;

/** Keeps what has come from a retired neighbour. Nobody will send those events again, so they go into this peer's log. */
final class RetiredRows {
    private static final int ROWS_OF_A_PAGE = 256;

    private RetiredRows() {}

    /**
     * Returns what is to be logged. A transaction that the neighbour had not finished sending is taken back instead: if this peer
     * seals it then in its own wave, so that no reader sees any of it, and else in the edition's.
     */
    static List<Change> keep(Core core, Link link, List<Change> forTheEdition) {
        List<Change> whole = new ArrayList<>();
        List<Change> unfinished = new ArrayList<>();
        Tau lastWhole = link.isLaptop ? core.batch.tau(link.nameOfLaunched()) : core.delivery.pages.mark(link.peer);
        for (Sweep sweep = new Sweep(core.plan, core.rows, link); !sweep.isDone(); core.rows.trim()) {
            for (Change retraction : sweep.next(core.replay, ROWS_OF_A_PAGE)) {
                Tau wave = retraction.tau.txn();
                if (wave.origin() == link.peer && wave.isAfter(lastWhole) && core.gate.isOpen(wave)) {
                    unfinished.add(retraction);
                } else {
                    whole.add(retraction.adopted());
                }
            }
        }
        if (link.isLaptop) {
            unfinished.stream()
                    .collect(Collectors.groupingBy(change -> change.tau.txn(), TreeMap::new, Collectors.toList()))
                    .forEach((wave, changes) ->
                            core.apply(changes, Set.of(), wave, 0, core.delivery.outboxes.root(wave)));
        } else {
            forTheEdition.addAll(unfinished);
        }
        return whole;
    }
}
