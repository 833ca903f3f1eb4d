package org.crosswalk.delivery;

import java.util.*;
import java.util.function.Consumer;
import org.crosswalk.replay.Change;
import org.crosswalk.store.*;
import org.crosswalk.value.Tau;

/**
 * What a wave has changed in other transactions' parts of the timelines. Timelines do not say who did that, so a neighbour that loses its
 * disk could not hide the wave again. The sender keeps it until the wave is settled and the neighbour shows it.
 */
public final class Rewrites {
    private static final int MOST_DROPPED = 20_000;

    private final Batch batch;
    private final Pages pages;

    Rewrites(Batch batch, Pages pages) {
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

    /** After the message, if there is one, has been queued. */
    public void keep(Link link, long serial, Message rewrites) {
        link.mayHaveRewrites = true;
        batch.put(prefix(link).fixed64(serial), new Encoder().number(link.lastSeq).tau(rewrites.wave()).bytes(rewrites.encode()));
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

    /** The neighbour has taken so many messages, and hides no wave before this one. */
    void drop(Link link, long taken, Tau firstHidden) {
        List<byte[]> keys = new ArrayList<>();
        if (link.mayHaveRewrites) {
            link.mayHaveRewrites = false;
            batch.scan(prefix(link), prefix(link), (key, record) -> {
                Decoder in = new Decoder(record);
                long seq = in.number();
                Tau wave = in.tau();
                link.mayHaveRewrites = seq > taken || wave.isAtLeast(firstHidden) || !pages.isSealed(wave) || pages.isStuck(wave) || keys.size() == MOST_DROPPED;
                return !link.mayHaveRewrites && keys.add(key);
            });
        }
        keys.forEach(key -> batch.delete(new Encoder().raw(key)));
    }
}
