package org.crosswalk.core.engine;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.core.boundary.Ready;

/** What the phases of one {@link PeerEngine#turn} hand on to each other. */
final class Turn {
    /** By the host's steady clock. */
    final long nowMs;
    /** The same, counted from the engine's first turn. */
    final long timeMs;

    final long wallMs;
    final List<Ready.Answer> answers = new ArrayList<>();

    /** Waiting clients get this turn to themselves, so it leaves frames and jobs alone. */
    boolean isForClients;
    /** No neighbour's message is stored only in part. */
    boolean isBetweenMessages;
    /** A job or other background work has written something. */
    boolean hasWorked;

    boolean mustSync;

    Turn(long nowMs, long timeMs, long wallMs) {
        this.nowMs = nowMs;
        this.timeMs = timeMs;
        this.wallMs = wallMs;
    }
}
