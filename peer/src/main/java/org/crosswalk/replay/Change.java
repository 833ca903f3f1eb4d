package org.crosswalk.replay;

import java.util.Arrays;
import org.crosswalk.meaning.*;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;

/** An event on its way to a row (count 1), its retraction (-1), or for a gathered claim so many matches more. Changes commute. */
public final class Change {
    /** The kind of a gathered claim, beside those of {@link State}. */
    public static final int COUNT = Difference.COUNT;

    public final int head;
    public final Value[] key;
    public final long tau;
    public final int source;
    public final int kind;
    public final Claim body;
    public int count;
    /** Which edit of the wave's transaction caused it. */
    public int edit;
    /** At the receiver: where it lands, and by which life of which link it came; 0 is own edits and 1 own rules. */
    public Rel rel;
    public int feed;

    public Change(int head, Value[] key, long tau, int source, int kind, Claim body, int count) {
        this.head = head;
        this.key = key;
        this.tau = tau;
        this.source = source;
        this.kind = kind;
        this.body = body;
        this.count = count;
    }

    public Change at(Rel landing, int by, int ofEdit) {
        rel = landing;
        feed = by;
        edit = ofEdit;
        return this;
    }

    public void write(Encoder out, long wave) {
        out.number(head).number(key.length);
        for (Value value : key) {
            out.value(value);
        }
        out.signed(tau - wave).octet(kind).flag(source != 0);
        if (source != 0) {
            out.fixed32(source);
        }
        body.write(out, Tau.txn(tau)).signed(count).number(edit);
    }

    public static Change read(Decoder in, long wave) {
        int head = in.integer();
        Value[] key = new Value[in.count()];
        for (int i = 0; i < key.length; i++) {
            key[i] = in.value();
        }
        long tau = wave + in.signed();
        int kind = in.octet();
        Change change = new Change(head, key, tau, in.flag() ? in.fixed32() : 0, kind, Claim.read(in, Tau.txn(tau)), (int) in.signed());
        change.edit = in.integer();
        return change;
    }

    /** Equal changes add up. */
    @Override
    public boolean equals(Object other) {
        return other instanceof Change c && tau == c.tau && source == c.source && kind == c.kind && head == c.head && rel == c.rel
                && (kind == COUNT || Arrays.equals(key, c.key)) && body.equals(c.body);
    }

    @Override
    public int hashCode() {
        return (Long.hashCode(body.id()) * 31 + head) * 31 + Long.hashCode(tau);
    }
}
