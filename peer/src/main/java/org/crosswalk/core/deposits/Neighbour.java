package org.crosswalk.core.deposits;

import org.crosswalk.store.Encoder;

/** What deposits need of a link. */
public interface Neighbour {
    String name();

    int peer();

    /** Its place among this peer's links, which never changes. */
    int index();

    /** It has no other neighbour, and is often away. */
    boolean isLaptop();

    boolean isRetired();

    /** Whether this peer's recovery waits for it. */
    boolean isAwaited();

    /** What is said now goes out with this turn's frame. */
    boolean isGreeted();

    boolean isRecovering();

    /** Whether messages are queued for it that have not been sent. */
    boolean hasBacklog();

    /** The size of this turn's frame so far, which is 0 unless it gets one anyway. */
    int frameBytes();

    /** Begins a section of this turn's frame, which the other side hands to {@link Deposits#decode}. */
    Encoder sayOfDeposits();
}
