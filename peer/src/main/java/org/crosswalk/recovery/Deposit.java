package org.crosswalk.recovery;

import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/** One logged transaction as a neighbour keeps it. That neighbour learns its clock and its size, and nothing else. */
@SuppressWarnings("ArrayRecordComponent")
record Deposit(long clock, byte[] sealed) {
    static Deposit read(Decoder in) {
        return new Deposit(in.fixed64(), in.bytes());
    }

    Encoder write(Encoder out) {
        return out.fixed64(clock).bytes(sealed);
    }
}
