package org.crosswalk.recovery;

import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/**
 * A durable state of a peer's disk.
 *
 * @param life the number of its latest recovery, or 0 if it has had none
 * @param run the random name of the start that wrote it
 * @param turn a count of synced turns
 */
record Version(long life, long run, long turn) {
    static Version read(Decoder in) {
        return new Version(in.number(), in.fixed64(), in.number());
    }

    Encoder write(Encoder out) {
        return out.number(life).fixed64(run).number(turn);
    }
}
