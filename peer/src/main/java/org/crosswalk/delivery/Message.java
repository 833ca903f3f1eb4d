package org.crosswalk.delivery;

import java.util.*;
import org.crosswalk.meaning.*;
import org.crosswalk.replay.Change;
import org.crosswalk.store.*;

/**
 * Some changes of one wave, for one link.
 *
 * @param launched from a peer with one neighbour: all of its transactions up to this one have been queued. To a laptop: likewise
 *     those of the wave's origin
 * @param rests unsettled transactions that brought the rows which were looked up
 */
public record Message(int flags, long wave, long launched, Collection<Long> rests, List<Change> changes) {
    public static final int REPAIR = 1;
    /** In a frame: it has been stuck on this link. */
    static final int LATE = 2;
    /** It comes straight from a commit at a peer that its neighbour seals for. */
    static final int FIRST = 4;
    /** All of the sender's timelines have been sent again. */
    public static final int SUPPLIED = 8;
    /** What the sender's earlier lives have said is to be taken back. */
    public static final int SWEEP = 16;

    /** The link on which it, or what caused it, was last stuck; or 0. */
    public static int via(int flags) {
        return flags >> 8;
    }

    Message lateOn(int link) {
        return new Message(flags & 255 | link << 8, wave, launched, rests, changes);
    }

    /** What the messages that it causes inherit. */
    public int inherited() {
        return flags & (~255 | REPAIR);
    }

    public boolean is(int flag) {
        return (flags & flag) != 0;
    }

    /** It begins with the latest stamp that it mentions of each origin, whose seals must follow it. */
    byte[] encode() {
        long[] stamps = mention(new long[0], wave);
        for (long rest : rests) {
            stamps = mention(stamps, rest);
        }
        for (Change change : changes) {
            stamps = mention(mention(stamps, Tau.txn(change.tau)), change.body.root());
            for (Cell cell : change.body.cells()) {
                stamps = cell == null ? stamps : mention(stamps, cell.author());
            }
        }
        Encoder out = new Encoder(64 + 80 * changes.size()).number(flags).fixed64(wave).number(launched).longs(stamps).number(rests.size());
        for (long rest : rests) {
            out.fixed64(rest);
        }
        for (Change change : changes) {
            change.write(out, wave);
        }
        return out.toBytes();
    }

    private static long[] mention(long[] stamps, long stamp) {
        if (stamp < 0 || Tau.clock(stamp) <= 1) {
            return stamps;
        }
        int at = 0;
        while (at < stamps.length && Tau.origin(stamps[at]) != Tau.origin(stamp)) {
            at++;
        }
        long[] all = at < stamps.length ? stamps : Arrays.copyOf(stamps, at + 1);
        all[at] = Math.max(all[at], stamp);
        return all;
    }

    static Message decode(byte[] body) {
        Decoder in = new Decoder(body);
        Message message = new Message(in.integer(), in.fixed64(), in.number(), new ArrayList<>(), new ArrayList<>());
        in.longs();
        for (long rest : in.longs()) {
            message.rests.add(rest);
        }
        while (in.hasMore()) {
            message.changes.add(Change.read(in, message.wave));
        }
        return message;
    }
}
