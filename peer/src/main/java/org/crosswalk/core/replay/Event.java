package org.crosswalk.core.replay;

import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.KeyedEdit;
import org.crosswalk.core.meaning.Packing;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/** One input of a row. Its tau says when it happens, and two local serials say when it came and when it was taken back. */
public final class Event {
    public final Tau tau;
    /** The transaction that it is held with. */
    public final Tau txn;
    /** The feed in the upper half, and the match in the lower. */
    public final long source;

    public final int kind;
    public final Claim body;
    /** It is where a {@link Tally} crosses zero. */
    public final boolean counted;
    /** A retraction that came before its event. */
    boolean anti;

    public long born;
    public long died;

    Event(Tau tau, Tau txn, long source, int kind, Claim body, boolean counted) {
        this.tau = tau;
        this.txn = txn;
        this.source = source;
        this.kind = kind;
        this.body = body;
        this.counted = counted;
    }

    static long source(int feed, int match) {
        return feed == Change.OWN_RULES && match == KeyedEdit.SOURCE
                ? State.OWN
                : ((long) feed << 32) | (match & 0xffffffffL);
    }

    public int feed() {
        return (int) (source >> 32);
    }

    public boolean isFromNeighbour() {
        return feed() > Change.OWN_RULES;
    }

    /** Whether a mapping within this peer has given it. */
    public boolean isFromOwnRules() {
        return feed() == Change.OWN_RULES;
    }

    public boolean isAnti() {
        return anti;
    }

    public boolean stands() {
        return !anti && died == 0;
    }

    /** A copy for readers, which is in no row. */
    public Event saying(Claim other) {
        Event copy = new Event(tau, txn, source, kind, other, counted);
        copy.born = born;
        copy.died = died;
        return copy;
    }

    /** Likewise, at another time. */
    public Event at(Tau other) {
        Event copy = new Event(other, txn, source, kind, body, counted);
        copy.born = born;
        copy.died = died;
        return copy;
    }

    public State appliedTo(State state, Rel rel) {
        return state.next(rel, tau, source, kind, body);
    }

    int compareTo(Event other) {
        return !tau.equals(other.tau) ? tau.compareTo(other.tau) : State.compare(kind, body, other.kind, other.body);
    }

    void write(Encoder out, Tau previousTau, Packing packing) {
        out.octet(kind | (counted ? 32 : 0) | (anti ? 8 : 0) | (died != 0 ? 16 : 0))
                .tau(tau, previousTau)
                .number(feed());
        if (tau.isEdition()) {
            out.tau(txn);
        }
        if (source != 0) {
            out.fixed32((int) source);
        }
        packing.write(out, body);
        out.number(born);
        if (died != 0) {
            out.number(died);
        }
    }

    static Event read(Decoder in, Tau previousTau, Packing packing) {
        int head = in.octet();
        Tau tau = in.tau(previousTau);
        int feed = in.integer();
        Event event = new Event(
                tau,
                tau.isEdition() ? in.tau() : tau.txn(),
                feed == Change.OWN_EDITS ? 0 : source(feed, in.fixed32()),
                head & 7,
                packing.readClaim(in),
                (head & 32) != 0);
        event.anti = (head & 8) != 0;
        event.born = in.number();
        event.died = (head & 16) != 0 ? in.number() : 0;
        return event;
    }
}
