package org.crosswalk.core.deposits;

import org.crosswalk.core.store.Encoder;

/** What deposits need of a link. */
public interface Neighbour {
    String name();

    int peer();

    /** Its place among this peer's links, which never changes. */
    int index();

    /** It has no other neighbour, and is often away. */
    boolean isLaptop();

    boolean isRetired();

    /** It is retired, or all mappings between the two have been dropped. It is given no log to keep. */
    boolean isFormer();

    /** Whether a recovery of this peer's waits for it, or has done so. */
    boolean isAwaited();

    /** What is said now goes out with this turn's frame. */
    boolean isGreeted();

    boolean isRecovering();

    /** Whether messages are queued for it that have not been sent. */
    boolean hasBacklog();

    /** The size of this turn's frame so far, which is 0 unless it gets one anyway. */
    int frameBytes();

    /** How many more bytes may go into this turn's frame before it has read the earlier ones. */
    int room();

    /** Messages up to this number were for a disk that it has lost. */
    long lastLostMessage();

    /** Begins a section of this turn's frame, which the other side hands to {@link Deposits#decode}. */
    Encoder sayOfDeposits();
}
