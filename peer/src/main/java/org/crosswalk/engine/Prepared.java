package org.crosswalk.engine;

import java.util.List;
import java.util.Map;
import org.crosswalk.exchange.Amendment;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.request.Intake;

/** What has come of a client's edits on a {@link Bench}. */
sealed interface Prepared permits Prepared.Answer, Prepared.Commit, Unstamped {
    /** Nothing has changed. */
    record Answer(Outcome outcome) implements Prepared {}

    /** The rows have changed, and the transaction is to be logged, sent and shown in the same turn. */
    @SuppressWarnings("ArrayRecordComponent")
    record Commit(
            Stamp stamp,
            Intake.Accepted request,
            byte[] page,
            Map<String, List<Delivery>> outgoing,
            List<Amendment> amendments,
            Showing showing)
            implements Prepared {}
}
