package org.crosswalk.core.delivery;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** An answer that this peer owes: for a message to its sender, or for a wave's root to the page. */
public final class Debt {
    /** Null for a root. */
    final @Nullable Link from;

    final int feed;

    /** The message's number. Number 0 has inherited what the sender's earlier lives had caused. */
    final long seq;

    /** Of a root. */
    final Tau wave;

    /** The messages that it has caused, and that are not done. */
    final Set<Entry> entries = new LinkedHashSet<>(4);

    /** A laptop's messages that have gone into this root. */
    final List<Long> laptopSeqs = new ArrayList<>(0);

    /** Open entries, and unfinished work. */
    int open;

    int work;
    int openWeight;

    /** The wave, if the message may have been stuck on its way here. */
    Tau lateWave = Tau.NONE;

    Debt(@Nullable Link from, long seq, Tau wave) {
        this.from = from;
        this.seq = seq;
        this.wave = wave;
        feed = from == null ? 0 : from.feed;
    }

    /** How many changes of it are under way on links that are waited for. */
    public int openWeight() {
        return openWeight;
    }

    /** It was open at a start, which has forgotten whether its message had been stuck. */
    public void resume(Tau ofMessage) {
        lateWave = from == null ? Tau.NONE : ofMessage;
    }

    boolean isRootOf(int origin) {
        return from == null && wave.origin() == origin;
    }
}
