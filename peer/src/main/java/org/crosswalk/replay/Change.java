package org.crosswalk.replay;

import java.util.Arrays;
import java.util.List;
import org.crosswalk.meaning.*;
import org.crosswalk.meaning.Claim;
import org.crosswalk.meaning.Given;
import org.crosswalk.meaning.Packing;
import org.crosswalk.meaning.Plan;
import org.crosswalk.meaning.Rel;
import org.crosswalk.meaning.Tau;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;

/** An event on its way to a row (count 1), its retraction (-1), or for a gathered claim so many matches more. Changes commute. */
public final class Change {
    /** The kind of a gathered claim, beside those of {@link State}. */
    public static final int COUNT = 7;

    public final int head;
    /** What delivery knows of it: see {@link Given#subject}. For an own change it is the row's key. */
    public final Value[] key;
    /** The key that it is addressed to. */
    public final List<Value> row;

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

    Change(Given given, long tau, int kind, Claim body, int count) {
        this(given.head(), given.subject(), given.row(), tau, given.source(), kind, body, count);
    }

    Change(int head, List<Value> subject, List<Value> row, long tau, int source, int kind, Claim body, int count) {
        this.head = head;
        this.key = subject.toArray(new Value[0]);
        this.row = row;
        this.tau = tau;
        this.source = source;
        this.kind = kind;
        this.body = body;
        this.count = count;
    }

    public static Change own(Rel rel, List<Value> key, long stamp, int kind, Claim body, int edit) {
        return new Change(rel.index, key, key, stamp, 0, kind, body, 1).at(rel, 0, edit);
    }

    /** The changes of an entry of this peer's log. */
    public static List<Change> readLogged(Plan plan, long stamp, byte[] entry) {
        Decoder in = new Decoder(entry);
        in.number();
        List<Change> changes = in.list(() -> read(in, stamp));
        changes.forEach(change -> change.at(plan.rels.get(change.head), 0, change.edit));
        return changes;
    }

    public Rel landing(Plan plan) {
        return plan.landing(head, Arrays.asList(key));
    }

    public Change at(Rel landing, int by, int ofEdit) {
        rel = landing;
        feed = by;
        edit = ofEdit;
        return this;
    }

    public Change counted(int other) {
        return new Change(head, Arrays.asList(key), row, tau, source, kind, body, other).at(rel, feed, edit);
    }

    public void write(Encoder out, long wave) {
        Packing packing = new Packing(Tau.txn(tau));
        packing.write(out.signed(tau - wave).octet(kind).number(head), Arrays.asList(key));
        packing.write(out, row);
        out.flag(source != 0);
        if (source != 0) {
            out.fixed32(source);
        }
        packing.write(out, body);
        out.signed(count).number(edit);
    }

    public static Change read(Decoder in, long wave) {
        long tau = wave + in.signed();
        Packing packing = new Packing(Tau.txn(tau));
        int kind = in.octet();
        Change change = new Change(in.integer(), packing.readKey(in), packing.readKey(in), tau, in.flag() ? in.fixed32() : 0, kind, packing.readClaim(in), (int) in.signed());
        change.edit = in.integer();
        return change;
    }

    /** Equal changes add up. */
    @Override
    public boolean equals(Object other) {
        return other instanceof Change c && tau == c.tau && source == c.source && kind == c.kind && head == c.head && rel == c.rel
                && row.equals(c.row) && body.equals(c.body);
    }

    @Override
    public int hashCode() {
        return ((row.hashCode() * 31 + head) * 31 + source + Long.hashCode(body.member())) * 31 + Long.hashCode(tau);
    }
}
