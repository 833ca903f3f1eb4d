package org.crosswalk.delivery;

import java.util.*;

/** An answer that this peer owes: for a message to its sender, or for a wave's root to the page. The outbox says which there are. */
public final class Debt {
    /** Null for a root. */
    public final Link from;
    final int era;
    /** The message's number; or the wave, for a root and for what was owed to an earlier life of the neighbour. */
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
    /** What every message that it causes takes along. */
    public byte[] riders = {};
    /** At the origin: by edit, the unsettled transaction that inserted its row. */
    public java.util.Map<Integer, Long> inserts;

    Debt(Link from, long id) {
        this.from = from;
        this.id = id;
        era = from == null ? 0 : from.era;
    }

    static boolean isWave(long id) {
        return id >= 1L << 40;
    }

    public int openWeight() {
        return openWeight;
    }
}
