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
 * @param riders notices of the wave's edits of rows whose inserts were unsettled, in groups by the insert
 */
public record Message(int flags, long wave, long launched, Collection<Long> rests, byte[] riders, List<Change> changes) {
    /** It follows from a repair, and from no transaction. */
    public static final int REPAIR = 1;
    /** It comes straight from a commit at a peer that its neighbour seals for. */
    public static final int FIRST = 4;
    /** It is a slice of the sender's timelines, which are all being sent again, and belongs to no wave. */
    public static final int BASE = 8;
    /** All has been sent again. Whatever else the sender has ever said is to be taken back. */
    public static final int END = 16;
    /** It asks for the answer that was owed for its wave to an earlier life of the sender. */
    public static final int ADOPT = 32;
    /** The timelines that are being sent again have its changes too. */
    public static final int COVERED = 64;

    static long waveOf(byte[] body) {
        Decoder in = new Decoder(body);
        in.number();
        return in.fixed64();
    }

    /** The link on which it, or what caused it, was last stuck; or 0. */
    public static int via(int flags) {
        return flags >> 8;
    }

    Message lateOn(int link) {
        return new Message(flags & 255 | link << 8, wave, launched, rests, riders, changes);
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
        for (long insert : Notice.groups(riders).keySet()) {
            stamps = mention(stamps, insert);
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
        out.bytes(riders);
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
        int flags = in.integer();
        long wave = in.fixed64();
        long launched = in.number();
        in.longs();
        Message message = new Message(flags, wave, launched, in.list(in::fixed64), in.bytes(), new ArrayList<>());
        while (in.hasMore()) {
            message.changes.add(Change.read(in, message.wave));
        }
        return message;
    }
}
