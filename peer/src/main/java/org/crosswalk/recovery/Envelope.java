package org.crosswalk.recovery;

import java.util.List;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/**
 * Starts every frame but a hello. A frame of completion may follow it.
 *
 * @param session the receiver's, so that it can drop what was sent before it started over
 * @param turn of the sender's {@link Version}
 * @param isRecovering the sender has yet to finish a repair for the receiver
 * @param withholdsSeals the receiver is a leaf that is behind
 * @param confirmed the latest deposit of this connection that is on the sender's disk
 */
record Envelope(
        long session, long turn, boolean isRecovering, boolean withholdsSeals, long confirmed, List<Deposit> deposits) {
    static final int KIND = 2;

    static Envelope read(Decoder in) {
        return new Envelope(
                in.number(), in.number(), in.flag(), in.flag(), in.number(), in.list(() -> Deposit.read(in)));
    }

    byte[] wrap(byte[] frame) {
        Encoder out = new Encoder()
                .octet(KIND)
                .number(session)
                .number(turn)
                .flag(isRecovering)
                .flag(withholdsSeals)
                .number(confirmed);
        return out.list(deposits, deposit -> deposit.write(out)).raw(frame).toBytes();
    }
}
