package org.crosswalk.core.delivery;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Stamps;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * Some changes of one wave, for one link.
 *
 * @param launched from a peer with one neighbour: all of its transactions up to this one have been queued. To a laptop: likewise
 *     those of the wave's origin
 * @param rests the transactions that brought the rows which were looked up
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
    /** It follows from an edition that rewrites the past. Kept rows stay as they are, and the corrections that it takes back stay at their homes. */
    public static final int DROPS = 256;
    /** It follows from an upgrade that derives rows again. That is no transaction, so nobody waits for a part of it that is stuck. */
    public static final int UPGRADE = Integer.MIN_VALUE;

    /** It ends the rests of a message in which each change says which of them it needs. Format 15 had none. */
    private static final Tau BY_CHANGE = Tau.NEVER;

    /**
     * What the sender needs of an encoded message.
     *
     * @param named the stamps of all transactions that it has something of or rests on. Those that only changes for other peers need come
     *     last, after a {@link Tau#NONE}
     */
    record Envelope(Tau wave, Tau launched, List<Tau> named) {
        static Envelope read(byte[] body) {
            Decoder in = new Decoder(body);
            in.number();
            return read(in);
        }

        private static Envelope read(Decoder in) {
            Tau wave = in.tau();
            return new Envelope(wave, in.tau(), in.list(() -> in.tau(wave)));
        }

        /** Those whose entries the receiver is to keep. */
        List<Tau> kept() {
            int end = named.indexOf(Tau.NONE);
            return end < 0 ? named : named.subList(0, end);
        }

        /** The latest stamp of each origin. Its seal must follow the message. */
        Collection<Tau> mentioned() {
            Map<Integer, Tau> latest = new LinkedHashMap<>();
            for (Tau stamp : named) {
                if (stamp.isSome()) {
                    latest.merge(stamp.origin(), stamp, Tau::max);
                }
            }
            return latest.values();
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
        return (flags & ~UPGRADE) >> 9;
    }

    Message lateOn(int link) {
        return new Message((flags & (511 | UPGRADE)) | (link << 9), wave, launched, rests, changes, note);
    }

    /** What the messages that it causes inherit. */
    public int inherited() {
        return flags & (~255 | REPAIR | PACED);
    }

    public boolean is(int flag) {
        return (flags & flag) != 0;
    }

    /** It begins with its {@link Envelope}. */
    static Tau waveOf(byte[] encoded) {
        Decoder in = new Decoder(encoded);
        in.number();
        return in.tau();
    }

    public byte[] encode() {
        Encoder out =
                new Encoder(64 + 80 * changes.size()).number(flags).tau(wave).tau(launched);
        boolean isByChange = !rests.isEmpty()
                && !is(REPAIR)
                && !changes.isEmpty()
                && changes.stream().allMatch(change -> change.rests != null);
        out.list(named(isByChange), stamp -> out.tau(stamp, wave)).number(rests.size() + (isByChange ? 1 : 0));
        Map<Tau, Integer> places = new HashMap<>();
        int place = 0;
        for (Tau rest : rests) {
            out.tau(rest);
            places.put(rest, place++);
        }
        if (isByChange) {
            out.tau(BY_CHANGE);
        }
        if (note != null) {
            note.write(out);
        }
        for (Change change : changes) {
            change.write(out, wave);
            if (isByChange) {
                writePlaces(out, requireNonNull(change.rests), places);
            }
        }
        return out.toBytes();
    }

    private static void writePlaces(Encoder out, Stamps needed, Map<Tau, Integer> places) {
        for (int i = 0; i < needed.size(); i++) {
            if (places.get(needed.get(i)) instanceof Integer place) {
                out.number(1 + place);
            }
        }
        out.number(0);
    }

    private static Stamps readPlaces(Decoder in, List<Tau> rests) {
        Stamps needed = Stamps.NONE;
        for (int place = in.integer(); place > 0; place = in.integer()) {
            needed = needed.with(Stamps.of(rests.get(place - 1)));
        }
        return needed;
    }

    private Set<Tau> named(boolean isByChange) {
        Set<Tau> stamps = new LinkedHashSet<>();
        stamps.add(wave);
        Set<Tau> ofOthers = new LinkedHashSet<>(isByChange ? rests : List.of());
        for (int at = 0; at < changes.size() && !ofOthers.isEmpty(); at++) {
            Stamps needed = requireNonNull(changes.get(at).rests);
            for (int i = 0; i < needed.size(); i++) {
                ofOthers.remove(needed.get(i));
            }
        }
        for (Tau rest : rests) {
            if (!ofOthers.contains(rest)) {
                stamps.add(rest);
            }
        }
        for (Change change : changes) {
            name(change.tau.txn(), stamps);
            name(change.body.root(), stamps);
            name((change.body.birth().isSome() ? change.body.birth() : change.body.member()).txn(), stamps);
            for (Cell first : change.body.cells()) {
                for (Cell cell = first; cell != null; cell = cell.next()) {
                    name(cell.author().isAgeless() ? change.body.member().txn() : cell.author(), stamps);
                }
            }
        }
        stamps.removeIf(Message::isNoTransaction);
        ofOthers.removeIf(stamp -> isNoTransaction(stamp) || stamps.contains(stamp));
        if (!ofOthers.isEmpty()) {
            stamps.add(Tau.NONE);
            stamps.addAll(ofOthers);
        }
        return stamps;
    }

    /** Most are the wave's own, which comes first. */
    private void name(Tau stamp, Set<Tau> stamps) {
        if (!stamp.equals(wave)) {
            stamps.add(stamp);
        }
    }

    private static boolean isNoTransaction(Tau stamp) {
        return !stamp.isDated() || stamp.isEdition();
    }

    public static Message decode(byte[] body) {
        Decoder in = new Decoder(body);
        int flags = in.integer();
        Envelope envelope = Envelope.read(in);
        List<Tau> rests = List.of(in.taus());
        boolean isByChange = !rests.isEmpty() && rests.getLast().equals(BY_CHANGE);
        rests = isByChange ? rests.subList(0, rests.size() - 1) : rests;
        RepairNote note = (flags & NOTE) != 0 ? RepairNote.read(in) : null;
        List<Change> changes = new ArrayList<>();
        while (in.hasMore()) {
            changes.add(Change.read(in, envelope.wave));
            changes.getLast().rests = isByChange ? readPlaces(in, rests) : null;
        }
        return new Message(flags, envelope.wave, envelope.launched, rests, changes, note);
    }
}
