package org.crosswalk.core.engine;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Row;
import org.crosswalk.model.value.Tau;

/** As {@link KeptCorrections}, for the deletes and NULLs that a row's home has accepted. Once logged, they stay for good. */
final class KeptErasures {
    private record Retracted(Row row, Change change) {
        boolean isStillSaid() {
            return row.events.stream()
                    .anyMatch(event -> event.stands()
                            && event.kind == State.ERASE
                            && event.tau.isOfSameTxn(change.tau)
                            && event.body.cells().length == change.body.cells().length);
        }
    }

    private final List<Retracted> retracted = new ArrayList<>();

    /** Before a change is applied. */
    void note(Row row, Change change) {
        if (change.kind == State.ERASE && change.count < 0 && row.rel.acceptsDeletesOf(change.tau.txn())) {
            retracted.add(new Retracted(row, change));
        }
    }

    /** Afterwards: those that nobody says any more, although the way that they came by is still there. */
    List<Change> toLog(Core core) {
        return retracted.stream()
                .filter(each -> !each.isStillSaid()
                        && core.plan.atlas.ways.stillLead(each.change.tau.origin(), each.row.rel.id))
                .map(each -> Change.keptErasure(each.row, each.change, stayingHere(each.change.body)))
                .distinct()
                .toList();
    }

    /** A home further on keeps its own. */
    private static Claim stayingHere(Claim erasure) {
        return new Claim(
                erasure.birth(), null, List.of(), erasure.latest(), 0, Claim.STAYS_HERE, Tau.NONE, erasure.cells());
    }
}
