package org.crosswalk.core.deposits;

import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;

/** What two neighbours say to each other of deposits. */
@SuppressWarnings("EnumOrdinal") // Its order is part of the format.
enum DepositSection {
    /** A stamp and its encrypted entry, to keep and to confirm. It is empty if it has crossed this connection already. */
    DEPOSIT,
    /** The same, ahead of a message that names it. It is not confirmed. */
    FORWARD,
    /** A stamp: all of its origin's deposits up to it are on disk. */
    KEPT,
    /** Two stamps: the sender can reach nobody else, so pass on its entries between those. */
    PASS,
    /** A stamp: all up to it is passed on, or there is nobody to pass it to. */
    PASSED,
    /** An origin, and the sender's distance from it: the sender recovers, and has room for a page of that log. */
    ASK,
    /** A stamp and its encrypted entry, given back. */
    RETURN,
    /** Ends a page: its origin, whether that is all, and whether the sender has lost its disk too. */
    RETURNED,
    /** A peer, the first of its {@link ShownWaves}, and some more of them. */
    SHOWN,
    /** As {@link #DEPOSIT}, for a {@link Recopying}. It always has its bytes. */
    DEPOSIT_AGAIN,
    /** As {@link #KEPT}, for those. */
    KEPT_AGAIN,
    /** A stamp: the sender has nobody else left, so pass on all its entries up to that. */
    PASS_AGAIN,
    /** A seal of the receiver's, for its {@link SealChecks}. */
    CHECK_SEAL,
    /** The sender has that seal's transaction, or recovers. */
    SEAL_CHECKED;

    /** A turn adds no more deposits to a frame of this size. */
    static final int MOST_FRAME_BYTES = 256 << 10;

    private static final DepositSection[] ALL = values();

    Encoder sayTo(Neighbour neighbour) {
        return neighbour.sayOfDeposits().octet(ordinal());
    }

    static DepositSection read(Decoder in) {
        int kind = in.octet();
        if (kind >= ALL.length) {
            throw new IllegalArgumentException("an unknown section of deposits");
        }
        return ALL[kind];
    }
}
