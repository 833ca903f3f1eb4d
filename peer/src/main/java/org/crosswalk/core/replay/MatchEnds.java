package org.crosswalk.core.replay;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/** Which starts the ends in one {@link Tally} belong to. Readers who do not see a match begin must not count its end. */
public record MatchEnds(Batch batch, long tally) {
    /** So many of the matches that the transaction {@code start} has brought end at this tau, with the transaction {@code txn}. */
    public record End(Tau start, Tau tau, Tau member, Tau txn, long matches) {}

    private Encoder prefix() {
        return Space.MATCH_END.key().fixed64(tally);
    }

    void add(Change end) {
        Encoder key = prefix().tau(end.start).tau(end.tau, end.start).tau(end.body.member(), end.start);
        key.tau(end.txn, end.tau);
        long matches = (batch.get(key) instanceof byte[] record ? new Decoder(record).signed() : 0) - end.count;
        batch.put(key, new Encoder().signed(matches));
    }

    /** Those of the matches that this transaction or a later one has brought. One that was taken back stays, with no matches. */
    public List<End> from(Tau first) {
        List<End> ends = new ArrayList<>(0);
        Encoder prefix = prefix();
        batch.scan(prefix, prefix().tau(first), (key, record) -> {
            Decoder in = new Decoder(key, prefix.size());
            Tau start = in.tau();
            Tau tau = in.tau(start);
            return ends.add(new End(start, tau, in.tau(start), in.tau(tau), new Decoder(record).signed()));
        });
        return ends;
    }
}
