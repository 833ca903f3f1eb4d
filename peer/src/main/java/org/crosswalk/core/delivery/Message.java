package org.crosswalk.core.delivery;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.replay.Change;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * Some changes of one wave, for one link.
 *
 * @param launched from a peer with one neighbour: all of its transactions up to this one have been queued. To a laptop: likewise
 *     those of the wave's origin
 * @param rests unsettled transactions that brought the rows which were looked up
 */
public record Message(
        int flags,
        Tau wave,
        Tau launched,
        Collection<Tau> rests,
        List<Change> changes,
        @Nullable RepairNote note) {
    public static final int REPAIR = 1;
    /** In a frame: it has been stuck on this link. */
    static final int LATE = 2;
    /**
     * In a body: its changes are not to be applied, since the timelines that are sent again have them. With {@link #REPAIR} they are {@link
     * Rewrites} of its wave. Without, it only keeps its wave open until the receiver has recovered.
     */
    public static final int CREDIT = 2;
    /** It comes straight from a commit at a peer that its neighbour seals for. */
    static final int FIRST = 4;
    /** It has a {@link RepairNote}. */
    static final int NOTE = 8;
    /** The sender has recovered, and its {@link RepairNote.Leftovers} are to be taken back. */
    public static final int SWEEP = 16;

    /** Three bits count the rewrites in its chain of causes. With all of them set, what it causes keeps behind the {@link Horizon}. */
    public static final int REWRITE = 32, PACED = 7 * REWRITE;

    /** What the sender needs of an encoded message. {@code mentioned} has its latest stamp of each origin. */
    record Envelope(Tau wave, Tau launched, Tau[] mentioned) {
        static Envelope read(byte[] body) {
            Decoder in = new Decoder(body);
            in.number();
            return new Envelope(in.tau(), in.tau(), in.taus());
        }
    }

    public Message(int flags, Tau wave, Tau launched, Collection<Tau> rests, List<Change> changes) {
        this(flags, wave, launched, rests, changes, null);
    }

    /** How often a peer on its way has changed what it had said before. */
    public static int rewrites(int flags) {
        return (flags & PACED) / REWRITE;
    }

    public static boolean isPaced(int flags) {
        return (flags & PACED) == PACED;
    }

    /** The link on which it, or what caused it, was last stuck; or 0. */
    public static int via(int flags) {
        return flags >> 8;
    }

    Message lateOn(int link) {
        return new Message((flags & 255) | (link << 8), wave, launched, rests, changes, note);
    }

    /** What the messages that it causes inherit. */
    public int inherited() {
        return flags & (~255 | REPAIR | PACED);
    }

    public boolean is(int flag) {
        return (flags & flag) != 0;
    }

    /** It begins with the latest stamp that it mentions of each origin, whose seals must follow it. */
    byte[] encode() {
        Tau[] stamps = mention(new Tau[0], wave);
        for (Tau rest : rests) {
            stamps = mention(stamps, rest);
        }
        for (Change change : changes) {
            stamps = mention(mention(stamps, change.tau.txn()), change.body.root());
            stamps = mention(stamps, (change.body.birth().isSome() ? change.body.birth() : change.body.member()).txn());
            for (Cell first : change.body.cells()) {
                for (Cell cell = first; cell != null; cell = cell.next()) {
                    stamps = mention(
                            stamps,
                            cell.author().clock() == 1 ? change.body.member().txn() : cell.author());
                }
            }
        }
        Encoder out = new Encoder(64 + 80 * changes.size())
                .number(flags)
                .tau(wave)
                .tau(launched)
                .taus(stamps)
                .number(rests.size());
        for (Tau rest : rests) {
            out.tau(rest);
        }
        if (note != null) {
            note.write(out);
        }
        for (Change change : changes) {
            change.write(out, wave);
        }
        return out.toBytes();
    }

    private static Tau[] mention(Tau[] stamps, Tau stamp) {
        if (stamp.clock() <= 1 || stamp.isEdition()) {
            return stamps;
        }
        int at = 0;
        while (at < stamps.length && stamps[at].origin() != stamp.origin()) {
            at++;
        }
        Tau[] all = at < stamps.length ? stamps : Arrays.copyOf(stamps, at + 1);
        all[at] = at < stamps.length ? Tau.max(all[at], stamp) : stamp;
        return all;
    }

    static Message decode(byte[] body) {
        Decoder in = new Decoder(body);
        int flags = in.integer();
        Tau wave = in.tau();
        Tau launched = in.tau();
        in.taus();
        List<Tau> rests = List.of(in.taus());
        RepairNote note = (flags & NOTE) != 0 ? RepairNote.read(in) : null;
        List<Change> changes = new ArrayList<>();
        while (in.hasMore()) {
            changes.add(Change.read(in, wave));
        }
        return new Message(flags, wave, launched, rests, changes, note);
    }
}
