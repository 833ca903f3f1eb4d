package org.crosswalk.completion;

import java.util.List;
import org.crosswalk.exchange.Gate;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/** At some peer, a transaction has joined the crowd of these others. */
record Meeting(Stamp newcomer, List<Stamp> crowd) {
    static Meeting of(Gate crowded) {
        return new Meeting(crowded.carrier(), crowded.needs());
    }

    static Meeting read(Decoder in) {
        return new Meeting(Stamp.read(in), in.list(() -> Stamp.read(in)));
    }

    void write(Encoder out) {
        newcomer.write(out).list(crowd, member -> member.write(out));
    }
}
