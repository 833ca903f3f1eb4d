package org.crosswalk.recovery;

import java.util.List;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/**
 * Starts every frame but a hello. A frame of completion may follow it.
 *
 * @param session the receiver's, so that it can drop what was sent before it started over
 * @param turn of the sender's {@link Version}
 * @param confirmed how many deposits of this session are on the sender's disk
 * @param showings for the receiver's {@link Memory}
 */
record Envelope(long session, long turn, long confirmed, List<Deposit> deposits, List<Stamp> showings) {
    static final int KIND = 2;

    static Envelope read(Decoder in) {
        return new Envelope(
                in.number(), in.number(), in.number(), in.list(() -> Deposit.read(in)), in.list(() -> Stamp.read(in)));
    }

    byte[] wrap(byte[] frame) {
        Encoder out = new Encoder(frame.length + 32)
                .octet(KIND)
                .number(session)
                .number(turn)
                .number(confirmed);
        out.list(deposits, deposit -> deposit.write(out));
        return out.list(showings, shown -> shown.write(out)).raw(frame).toBytes();
    }
}
