package org.crosswalk.replay;

import org.crosswalk.meaning.*;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/** One input of a row. Its tau says when it happens, and two local serials say when it came and when it was taken back. */
public final class Event {
    public final long tau;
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

    public Event(long tau, long source, int kind, Claim body, boolean counted) {
        this.tau = tau;
        this.source = source;
        this.kind = kind;
        this.body = body;
        this.counted = counted;
    }

    static long source(int feed, int match) {
        return (long) feed << 32 | match & 0xffffffffL;
    }

    public int feed() {
        return (int) (source >> 32);
    }

    public boolean isAnti() {
        return anti;
    }

    public boolean stoodAt(long serial) {
        return !anti && born <= serial && (died == 0 || died > serial);
    }

    void write(Encoder out, long previousTau) {
        out.octet(kind | (counted ? 4 : 0) | (anti ? 8 : 0) | (died != 0 ? 16 : 0)).number(tau - previousTau).number(feed());
        if (source != 0) {
            out.fixed32((int) source);
        }
        body.write(out, Tau.txn(tau)).number(born);
        if (died != 0) {
            out.number(died);
        }
    }

    static Event read(Decoder in, long previousTau) {
        int head = in.octet();
        long tau = previousTau + in.number();
        int feed = in.integer();
        Event event = new Event(tau, feed == 0 ? 0 : source(feed, in.fixed32()), head & 3, Claim.read(in, Tau.txn(tau)), (head & 4) != 0);
        event.anti = (head & 8) != 0;
        event.born = in.number();
        event.died = (head & 16) != 0 ? in.number() : 0;
        return event;
    }
}
