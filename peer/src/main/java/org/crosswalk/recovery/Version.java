package org.crosswalk.recovery;

import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/** A durable state of a peer's disk: the random name of the start that wrote it, and a count of synced turns. */
record Version(long run, long turn) {
    static Version read(Decoder in) {
        return new Version(in.fixed64(), in.number());
    }

    Encoder write(Encoder out) {
        return out.fixed64(run).number(turn);
    }
}
