package org.crosswalk.request;

import java.util.List;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.store.Batch;
import org.jspecify.annotations.Nullable;

/** What becomes of a request that is not a repeat. Nothing may change the rows between this and the run of its edits. */
public sealed interface Intake {
    record Refused(Outcome.Refused refusal) implements Intake {}

    /**
     * It may run.
     *
     * @param edits with their ids, and without expectations
     * @param memo to be logged with the transaction, if the request has an id
     */
    record Accepted(
            List<Edit> edits,
            List<Outcome.Generated> generated,
            @Nullable Memo memo) implements Intake {}

    static Intake of(@Nullable String id, List<Edit> edits, VisibleRows rows, IdMaker ids, Batch batch) {
        Outcome.Refused stale = Expectations.check(edits, rows);
        if (stale != null) {
            return new Refused(stale);
        }
        IdFiller filler = new IdFiller(rows, ids, batch);
        List<Edit> filled = filler.fill(edits);
        List<Outcome.Generated> generated = filler.generated();
        return new Accepted(filled, generated, id == null ? null : new Memo(id, Fingerprint.of(edits), generated));
    }
}
