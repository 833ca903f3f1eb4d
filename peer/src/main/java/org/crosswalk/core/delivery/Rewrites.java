package org.crosswalk.core.delivery;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/**
 * What a wave has changed in other transactions' parts of the timelines. Timelines do not say who did that, so a neighbour that loses its
 * disk could not hide the wave again. The sender keeps it until the wave is settled and the neighbour shows it.
 */
public final class Rewrites {
    private static final int MOST_DROPPED = 20_000;

    private final int self;
    private final Batch batch;
    private final Pages pages;
    /** The links for which nothing is kept, which spares a scan. */
    private final BitSet hasNone = new BitSet();

    Rewrites(int self, Batch batch, Pages pages) {
        this.self = self;
        this.batch = batch;
        this.pages = pages;
    }

    /** Those among the changes that this peer has sent in this wave. Its own repair rewrites nothing: it says all anew. */
    public static List<Change> among(List<Change> changes, int sender, Tau wave) {
        List<Change> rewrites = new ArrayList<>(0);
        for (int i = 0; i < changes.size() && wave.isSome() && !(wave.isRepair() && wave.origin() == sender); i++) {
            if (!changes.get(i).tau.txn().equals(wave)) {
                rewrites.add(changes.get(i));
            }
        }
        return rewrites;
    }

    private static Encoder prefix(Link link) {
        return Space.REWRITE.key().number(link.index);
    }

    /** Keeps the rewrites among what this peer has said, after the message for that, if there is one, has been queued. */
    public void keepAmong(Link link, LongSupplier serials, Message said) {
        List<Change> rewrites = among(said.changes(), self, said.wave());
        if (!rewrites.isEmpty()) {
            hasNone.clear(link.index);
            Message kept = new Message(said.flags() & ~Message.PACED, said.wave(), Tau.NONE, said.rests(), rewrites);
            batch.put(
                    prefix(link).fixed64(serials.getAsLong()),
                    new Encoder().number(link.lastSeq).tau(kept.wave()).bytes(kept.encode()));
        }
    }

    public void forEach(Link link, Consumer<Message> visitor) {
        List<byte[]> records = new ArrayList<>();
        batch.forEach(prefix(link), (_, record) -> records.add(record));
        for (byte[] record : records) {
            Decoder in = new Decoder(record);
            in.number();
            in.tau();
            visitor.accept(Message.decode(in.bytes()));
        }
    }

    /** Whether a wave has rewritten something for a neighbour, which has yet to answer for that. A record can outlast that for any time. */
    public boolean hasAny(Link link, Tau wave) {
        boolean[] found = {false};
        batch.scan(prefix(link), prefix(link), (_, record) -> {
            Decoder in = new Decoder(record);
            long seq = in.number();
            found[0] = in.tau().equals(wave) && batch.get(Trees.entryKey(link, seq)) != null;
            return !found[0];
        });
        return found[0];
    }

    /** Forgets those that must not be sent any more. */
    void removeIf(Link link, Predicate<Change> isWithdrawn) {
        List<Map.Entry<byte[], byte[]>> records = new ArrayList<>();
        batch.forEach(prefix(link), (key, record) -> records.add(Map.entry(key, record)));
        for (Map.Entry<byte[], byte[]> record : records) {
            Decoder in = new Decoder(record.getValue());
            Encoder out = new Encoder().number(in.number()).tau(in.tau());
            Message kept = Message.decode(in.bytes());
            if (kept.changes().removeIf(isWithdrawn)) {
                batch.put(record.getKey(), out.bytes(kept.encode()).toBytes());
            }
        }
    }

    /** The neighbour has taken so many messages, and hides no wave before this one. */
    void drop(Link link, long taken, Tau firstHidden) {
        if (hasNone.get(link.index)) {
            return;
        }
        hasNone.set(link.index);
        List<byte[]> keys = new ArrayList<>();
        batch.scan(prefix(link), prefix(link), (key, record) -> {
            Decoder in = new Decoder(record);
            long seq = in.number();
            Tau wave = in.tau();
            if (seq > taken || wave.isAtLeast(firstHidden) || !isSettled(wave) || keys.size() == MOST_DROPPED) {
                hasNone.clear(link.index);
                return false;
            }
            return keys.add(key);
        });
        keys.forEach(batch::delete);
    }

    private boolean isSettled(Tau wave) {
        return pages.isSealed(wave) && !pages.isStuck(wave);
    }
}
