package org.crosswalk.recovery;

import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/**
 * Opens a connection, and is sent again when its progress changes.
 *
 * @param session how often the sender has started over since its process began; a new one opens the connection anew
 * @param definition the fingerprint of the network that the sender runs
 * @param own the sender's version
 * @param seen the latest version of the receiver that the sender has seen
 * @param sealed the latest seal of the receiver that the sender has heard of, by any route
 * @param clock the sender's, which is after every stamp that it has heard of
 * @param inventorySeen the latest inventory that the sender has had from the receiver
 * @param logEnds the digest of those that it knows
 * @param wish if not 0, names the sender's wish for another
 */
record Hello(
        long session,
        long definition,
        Version own,
        Version seen,
        long sealed,
        long clock,
        int inventorySeen,
        long logEnds,
        long wish,
        Progress progress) {
    /**
     * How far the sender's recovery has come.
     *
     * @param life names its latest recovery
     * @param firstNumber its messages with lower numbers are from before that
     * @param awaitsUpgrades whether it knows of a peer with an {@link Inheritance}
     * @param lacksDeposits whether it has started over, and has not been given the receiver's log again since
     * @param refilled the life of the receiver in which that has been given the sender's whole log; else 0
     */
    record Progress(
            long life, Stage stage, long firstNumber, boolean awaitsUpgrades, boolean lacksDeposits, long refilled) {
        private static final int AWAITS_UPGRADES = 0x80;

        static Progress read(Decoder in) {
            long life = in.fixed64();
            int state = in.octet();
            return new Progress(
                    life,
                    Stage.of(state & ~AWAITS_UPGRADES),
                    in.number(),
                    (state & AWAITS_UPGRADES) != 0,
                    in.flag(),
                    in.fixed64());
        }

        Encoder write(Encoder out) {
            return out.fixed64(life)
                    .octet(stage.code() | (awaitsUpgrades ? AWAITS_UPGRADES : 0))
                    .number(firstNumber)
                    .flag(lacksDeposits)
                    .fixed64(refilled);
        }
    }

    static final int KIND = 1;
    private static final int FORMAT = 3;

    static Hello read(Decoder in) {
        if (in.octet() != FORMAT) {
            throw new IllegalArgumentException("the neighbour speaks another version of the protocol");
        }
        return new Hello(
                in.number(),
                in.fixed64(),
                Version.read(in),
                Version.read(in),
                in.number(),
                in.number(),
                in.integer(),
                in.fixed64(),
                in.number(),
                Progress.read(in));
    }

    byte[] toBytes() {
        Encoder out = new Encoder().octet(KIND).octet(FORMAT).number(session).fixed64(definition);
        seen.write(own.write(out))
                .number(sealed)
                .number(clock)
                .number(inventorySeen)
                .fixed64(logEnds)
                .number(wish);
        return progress.write(out).toBytes();
    }
}
