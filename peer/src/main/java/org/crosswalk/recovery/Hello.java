package org.crosswalk.recovery;

import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/**
 * Opens a connection, and is sent again when its progress changes.
 *
 * @param session how often the sender has started over since its process began; a new one opens the connection anew
 * @param definition the fingerprint of the network that the sender runs
 * @param run names the sender's start
 * @param seen the latest version of the receiver that the sender has seen
 * @param taken the last message that the sender has had from the receiver
 */
record Hello(long session, long definition, long run, Version seen, long taken, Progress progress) {
    /**
     * How far the recoveries of both ends have come.
     *
     * @param life names the sender's latest recovery
     * @param request names its latest request for an inventory of all its tables, or is 0
     * @param calm up to how many hops from the sender no gathering peer has anything more to send
     * @param suppliedLife the receiver's recovery for which the sender has queued everything, or 0
     * @param suppliedUpTo the last message of that
     */
    record Progress(long life, long request, Stage stage, int calm, long suppliedLife, long suppliedUpTo) {}

    static final int KIND = 1;
    private static final int FORMAT = 1;

    static Hello read(Decoder in) {
        if (in.octet() != FORMAT) {
            throw new IllegalArgumentException("the neighbour speaks another version of the protocol");
        }
        return new Hello(
                in.number(),
                in.fixed64(),
                in.fixed64(),
                Version.read(in),
                in.number(),
                new Progress(
                        in.fixed64(), in.fixed64(), Stage.of(in.octet()), in.integer(), in.fixed64(), in.number()));
    }

    byte[] toBytes() {
        return seen.write(new Encoder()
                        .octet(KIND)
                        .octet(FORMAT)
                        .number(session)
                        .fixed64(definition)
                        .fixed64(run))
                .number(taken)
                .fixed64(progress.life())
                .fixed64(progress.request())
                .octet(progress.stage().code())
                .number(progress.calm())
                .fixed64(progress.suppliedLife())
                .number(progress.suppliedUpTo())
                .toBytes();
    }
}
