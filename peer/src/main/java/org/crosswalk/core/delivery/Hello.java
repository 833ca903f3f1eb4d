package org.crosswalk.core.delivery;

import java.util.List;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/**
 * The first frame of a connection. It is said again when its sender's life, or what it has put off, changes.
 *
 * @param firstDefinition its fingerprint. A peer that had missed a change before it was upgraded has another
 * @param ownEdition the last that concerns the sender, whether or not it concerns this link
 * @param yourEdition the latest that the addressee has ever named as that. An empty disk cannot know that its folder is outdated
 * @param isRestored whether the sender runs on a backup. It then starts over, and its edition says nothing of its lost disk
 * @param serial with {@code run}, the state of the sender's disk. A hello answers messages, so an old copy must be known by it too
 * @param yourLife the addressee's life, as far as the sender knows
 * @param taken the last of that life's messages that the sender has taken
 * @param yourRun with {@code yourSerial}, the latest state of the addressee's disk that the sender has heard of
 * @param deferred messages up to this one have gone into the sender's repair. It is {@link #RECOVERING} while all do
 * @param owed the messages that are taken and not done
 * @param wallMs the sender's time of day, which no stamp has moved
 */
record Hello(
        long firstDefinition,
        Tau edition,
        Tau ownEdition,
        Tau yourEdition,
        boolean isRestored,
        long life,
        long run,
        long serial,
        long yourLife,
        long clock,
        long taken,
        long yourRun,
        long yourSerial,
        long deferred,
        List<Long> owed,
        Pages.Summary pages,
        long wallMs) {
    /** The frame's first byte. */
    static final int KIND = 0;

    static final long RECOVERING = Long.MAX_VALUE;

    byte[] encode() {
        Encoder out = new Encoder()
                .octet(KIND)
                .fixed64(firstDefinition)
                .tau(edition)
                .tau(ownEdition)
                .tau(yourEdition)
                .flag(isRestored)
                .number(life)
                .number(run)
                .number(serial)
                .number(yourLife)
                .number(clock)
                .number(taken)
                .number(yourRun)
                .number(yourSerial)
                .number(deferred);
        pages.write(out.list(owed, out::number));
        return out.fixed64(wallMs).toBytes();
    }

    /** From after the first byte. */
    static Hello read(Decoder in) {
        return new Hello(
                in.fixed64(),
                in.tau(),
                in.tau(),
                in.tau(),
                in.flag(),
                in.number(),
                in.number(),
                in.number(),
                in.number(),
                in.number(),
                in.number(),
                in.number(),
                in.number(),
                in.number(),
                in.list(in::number),
                Pages.Summary.read(in),
                in.fixed64());
    }
}
