package org.crosswalk.core.delivery;

import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;

/**
 * Begins every frame but a {@link Hello}. By itself it is a heartbeat.
 *
 * @param run with {@code serial}, the state of the sender's disk
 * @param sentBytes with {@code echoedBytes}, the counts of {@link Flow}
 * @param isBusy the sender has more work than it can do at once
 * @param unsent how many more messages it has queued for the addressee
 * @param held how many of the addressee's own transactions it holds for a constraint
 */
record Header(
        long life,
        long yourLife,
        long run,
        long serial,
        long taken,
        long sentBytes,
        long echoedBytes,
        boolean isBusy,
        long unsent,
        long held) {
    /** The frame's first byte. */
    static final int KIND = 1;

    Encoder write(Encoder out) {
        return out.octet(KIND)
                .number(life)
                .number(yourLife)
                .number(run)
                .number(serial)
                .number(taken)
                .number(sentBytes)
                .number(echoedBytes)
                .flag(isBusy)
                .number(unsent)
                .number(held);
    }

    /** From after the first byte. */
    static Header read(Decoder in) {
        return new Header(
                in.number(),
                in.number(),
                in.number(),
                in.number(),
                in.number(),
                in.number(),
                in.number(),
                in.flag(),
                in.number(),
                in.number());
    }
}
