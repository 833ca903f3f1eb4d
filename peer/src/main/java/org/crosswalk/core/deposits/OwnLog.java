package org.crosswalk.core.deposits;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.BiPredicate;
import org.crosswalk.core.ciphers.SivCipher;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.storage.Space;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Tau;

/** This peer's transactions. They are stored in the clear, and encrypted as they leave. */
public final class OwnLog implements Entries {
    private record Entry(Tau stamp, byte[] encrypted) {}

    private static final String LAST_REPAIR = "last repair";
    private static final int MOST_RECENT = 64;
    private static final int MOST_RECENT_BYTES = 4_096;

    private final Batch batch;
    private final Meta meta;
    private final byte[] peerKey;
    private final SivCipher cipher;
    /** The latest small entries, by their predecessors. They spare a scan, and a second encryption. */
    private final SequencedMap<Tau, Entry> recent = new LinkedHashMap<>();

    OwnLog(Batch batch, Meta meta, byte[] peerKey) {
        this.batch = batch;
        this.meta = meta;
        this.peerKey = peerKey;
        cipher = new SivCipher(peerKey, "deposits");
    }

    private static Encoder key(Tau stamp) {
        return Space.LOG.key().tau(stamp);
    }

    /** The stamp is after all that it has. */
    public void append(Tau stamp, byte[] entry) {
        batch.put(key(stamp), entry);
        if (entry.length <= MOST_RECENT_BYTES) {
            recent.put(meta.lastLogged, new Entry(stamp, encrypt(stamp, entry)));
        }
        if (recent.size() > MOST_RECENT) {
            recent.pollFirstEntry();
        }
        meta.lastLogged = stamp;
        meta.logged++;
    }

    /** A repair is a wave of this peer's that has no entry. */
    public void noteRepair(Tau wave) {
        batch.setTau(LAST_REPAIR, wave);
    }

    /** No seal names a transaction that was refused, so each seal can be checked against the log. */
    public static Tau lastWave(Batch batch, Meta meta) {
        return meta.lastStamp.equals(meta.lastLogged)
                ? meta.lastLogged
                : Tau.max(meta.lastLogged, batch.tau(LAST_REPAIR));
    }

    /** Whether a seal of this peer's, which names a transaction or the moment before one, names one that the disk does not know. */
    public boolean lacks(Tau seal) {
        return seal.isAfter(batch.tau(LAST_REPAIR))
                && batch.get(key(seal)) == null
                && batch.get(key(seal.next())) == null;
    }

    @Override
    public Tau last() {
        return meta.lastLogged;
    }

    @Override
    public void scan(Tau after, BiPredicate<Tau, byte[]> visitor) {
        Tau done = after;
        for (; recent.get(done) instanceof Entry next; done = next.stamp) {
            if (!visitor.test(next.stamp, next.encrypted)) {
                return;
            }
        }
        batch.scan(Space.LOG.key(), key(done.next()), (key, entry) -> {
            Tau stamp = Decoder.ofKey(key).tau();
            return visitor.test(stamp, encrypt(stamp, entry));
        });
    }

    /** Stores an entry that a keeper gives back. Returns false if that is not what this peer has deposited. */
    boolean takeBack(Tau stamp, byte[] encrypted) {
        Optional<byte[]> entry = cipher.decrypt(key(stamp).toBytes(), encrypted);
        entry.ifPresent(bytes -> batch.put(key(stamp), bytes));
        if (entry.isEmpty()
                && stamp.isOld()
                && OldDeposits.open(peerKey, encrypted).orElse(null) instanceof OldDeposits.Page page) {
            page.keep(batch);
            return true;
        }
        return entry.isPresent();
    }

    private byte[] encrypt(Tau stamp, byte[] entry) {
        return cipher.encrypt(key(stamp).toBytes(), entry);
    }
}
