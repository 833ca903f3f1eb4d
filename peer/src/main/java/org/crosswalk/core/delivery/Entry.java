package org.crosswalk.core.delivery;

import org.jspecify.annotations.Nullable;

/** A message in an outbox. It is kept until all that it has caused has arrived. */
final class Entry {
    final Link link;
    final long seq;

    /** Its changes, and one for itself. */
    final int weight;

    final boolean isRepair;
    final long queuedMs;

    @Nullable
    Debt cause;

    /** In place of a cause, for what goes back to a laptop of its own transaction. That waits for the answer while the laptop is there, and is never stuck. */
    @Nullable
    Debt awaitedBy;

    /** Its cause is still waiting to hear of it. */
    boolean isOpen;

    /** It has been sent on this connection, and not answered. */
    boolean isInWindow;

    /** Its addressee has been told that it was stuck, and will spread its answer. */
    boolean isKnownAsLate;

    /** If it was sent as part of a backlog, and is not answered. */
    BacklogPace.@Nullable Departure departure;

    /** Until it is sent, to spare a read of the disk. */
    byte @Nullable [] body;

    /** What the neighbour says is stuck further on. If it has said nothing, the entry itself is what is stuck. */
    byte @Nullable [] notices;

    Entry(Link link, long seq, @Nullable Debt cause, int weight, boolean isRepair, long queuedMs) {
        this.link = link;
        this.seq = seq;
        this.cause = cause;
        this.weight = weight;
        this.isRepair = isRepair;
        this.queuedMs = queuedMs;
    }
}
