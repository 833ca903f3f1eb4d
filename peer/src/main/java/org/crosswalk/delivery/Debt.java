package org.crosswalk.delivery;

import java.util.*;

/** An answer that this peer owes: for a message to its sender, or for a wave's root to the page. The outbox says which there are. */
public final class Debt {
    /** Null for a root. */
    final Link from;
    final int feed;
    /** The message's number, or the wave. */
    final long id;
    final Set<Link.Entry> entries = new LinkedHashSet<>(4);
    /** Open entries, and unfinished work. */
    int open;
    int work;
    int openWeight;
    /** The wave, if the message has been stuck on its way here. */
    long lateWave;
    /** A ward's messages that have gone into this root. */
    List<Long> wardSeqs;

    Debt(Link from, long id) {
        this.from = from;
        this.id = id;
        feed = from == null ? 0 : from.feed;
    }

    public int openWeight() {
        return openWeight;
    }
}
