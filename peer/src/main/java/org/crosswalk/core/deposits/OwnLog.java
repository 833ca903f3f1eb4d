package org.crosswalk.core.deposits;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.crosswalk.core.ciphers.SivCipher;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** This peer's transactions. They are stored in the clear, and compressed and encrypted as they leave. */
public final class OwnLog implements Entries {
    private static final String LAST_REPAIR = "last repair";
    private static final int MOST_RECENT = 64;
    private static final int MOST_CACHED_BYTES = 512 << 10;
    private static final int BYTES_OF_A_CACHED_ENTRY = 256;

    private final Batch batch;
    private final Meta meta;
    private final byte[] peerKey;
    private final SivCipher cipher;
    /** The latest stamps, by their predecessors. They spare a scan. */
    private final SequencedMap<Tau, Tau> recent = new LinkedHashMap<>();
    /** An entry mostly leaves for several neighbours at about one time. */
    private final Cache<Tau, byte[]> encrypted = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MOST_CACHED_BYTES)
            .weigher((Tau _, byte[] entry) -> BYTES_OF_A_CACHED_ENTRY + entry.length)
            .build();

    private Predicate<Tau> isExpected = _ -> false;

    // What a recovery has found on the disk or has got back, whether or not it has read that yet.
    private long recovered;
    private Tau lastRecovered = Tau.NONE;

    OwnLog(Batch batch, Meta meta, byte[] peerKey) {
        this.batch = batch;
        this.meta = meta;
        this.peerKey = peerKey;
        cipher = new SivCipher(peerKey, "deposits");
        if (meta.isRecovering) {
            batch.forEach(
                    Space.LOG.key(),
                    (key, _) -> noteRecovered(Decoder.ofKey(key).tau()));
        }
    }

    private void noteRecovered(Tau stamp) {
        recovered++;
        lastRecovered = Tau.max(lastRecovered, stamp);
    }

    long recovered() {
        return recovered;
    }

    Tau lastRecovered() {
        return lastRecovered;
    }

    private static Encoder key(Tau stamp) {
        return Space.LOG.key().tau(stamp);
    }

    /** The stamp is after all that it has. */
    public void append(Tau stamp, byte[] entry) {
        batch.put(key(stamp), entry);
        recent.put(meta.lastLogged, stamp);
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

    public static Tau lastRepair(Batch batch) {
        return batch.tau(LAST_REPAIR);
    }

    /** No seal names a transaction that was refused, so each seal can be checked against the log. */
    public static Tau lastWave(Batch batch, Meta meta) {
        return meta.lastStamp.equals(meta.lastLogged)
                ? meta.lastLogged
                : Tau.max(meta.lastLogged, batch.tau(LAST_REPAIR));
    }

    /** Whether a seal of this peer's, which names a transaction or the moment before one, names one that the disk does not know. */
    public boolean lacks(Tau seal) {
        return seal.isAfter(batch.tau(LAST_REPAIR)) && !has(seal) && !has(seal.next());
    }

    /** Tells it of transactions that this disk has, and that are yet to be logged. */
    public void expect(Predicate<Tau> stamps) {
        isExpected = stamps;
    }

    boolean expects(Tau stamp) {
        return isExpected.test(stamp);
    }

    boolean has(Tau stamp) {
        return batch.get(key(stamp)) != null;
    }

    byte @Nullable [] encrypted(Tau stamp) {
        if (encrypted.getIfPresent(stamp) instanceof byte[] cached) {
            return cached;
        }
        return batch.get(key(stamp)) instanceof byte[] entry ? encrypt(stamp, entry) : null;
    }

    @Override
    public Tau last() {
        return meta.lastLogged;
    }

    @Override
    public void scan(Tau after, BiPredicate<Tau, byte[]> visitor) {
        Tau done = after;
        for (; recent.get(done) instanceof Tau next; done = next) {
            if (!visitor.test(next, Objects.requireNonNull(encrypted(next)))) {
                return;
            }
        }
        batch.scan(Space.LOG.key(), key(done.next()), (key, entry) -> {
            Tau stamp = Decoder.ofKey(key).tau();
            return visitor.test(stamp, encrypt(stamp, entry));
        });
    }

    /** Stores an entry that a keeper gives back. Returns false if that is not what this peer has deposited. */
    boolean takeBack(Tau stamp, byte[] returned) {
        Optional<byte[]> entry = cipher.decrypt(key(stamp).toBytes(), returned).map(Compression::expand);
        entry.ifPresent(bytes -> {
            batch.put(key(stamp), bytes);
            noteRecovered(stamp);
        });
        if (entry.isEmpty()
                && stamp.isOld()
                && OldDeposits.open(peerKey, returned).orElse(null) instanceof OldDeposits.Page page) {
            page.keep(batch);
            return true;
        }
        return entry.isPresent();
    }

    byte[] toLeave(Tau stamp, byte[] entry) {
        return cipher.encrypt(key(stamp).toBytes(), Compression.compress(entry));
    }

    private byte[] encrypt(Tau stamp, byte[] entry) {
        byte[] result = toLeave(stamp, entry);
        encrypted.put(stamp, result);
        return result;
    }
}
