package org.crosswalk.core.admission;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A map whose oldest entries go to the store when there are many, and come back when they are asked for. It is empty at
 * each start. Only {@link #trim} writes, so it may be used while the batch is marked.
 */
public final class SpillMap<K, V> {
    /** Each map has its own keys in the store. */
    public enum Name {
        PENDING,
        HELD,
        MATCHES,
        PARKED,
        STALE_ROWS,
        STALE_WAVES
    }

    public record Codec<K, V>(BiConsumer<K, Encoder> key, BiConsumer<V, Encoder> write, Function<Decoder, V> read) {}

    /** How many entries a peer keeps in the heap for each map. */
    public static final int USUAL_SIZE = 8_192;

    private final Batch batch;
    private final Name name;
    private final int most;
    private final Codec<K, V> codec;
    private final LinkedHashMap<K, V> inHeap = new LinkedHashMap<>();
    /** Their records in the store no longer count. */
    private final Set<K> fetched = new HashSet<>();

    private final KeyFilter filter = new KeyFilter();
    private int inStore;

    /** For a branch: the map that it reads through to, and what it has found there. */
    private final @Nullable SpillMap<K, V> trunk;

    private final Map<K, byte[]> found = new HashMap<>();

    public SpillMap(Batch batch, Name name, int most, Codec<K, V> codec) {
        this(batch, name, most, codec, null);
        LargeScan.forEach(batch, prefix(), (key, _) -> batch.delete(key), batch::commit);
    }

    private SpillMap(Batch batch, Name name, int most, Codec<K, V> codec, @Nullable SpillMap<K, V> trunk) {
        this.batch = batch;
        this.name = name;
        this.most = most;
        this.codec = codec;
        this.trunk = trunk;
    }

    /** A map that copies this one's entries as they are asked for. It is never empty, and never trimmed. */
    SpillMap<K, V> branch() {
        return new SpillMap<>(batch, name, most, codec, this);
    }

    boolean hasCopied(K key) {
        return found.containsKey(key);
    }

    /** Whether an entry that a branch has asked for has changed since. */
    boolean isOutdated() {
        SpillMap<K, V> now = requireNonNull(trunk);
        return found.entrySet().stream().anyMatch(was -> !Arrays.equals(was.getValue(), now.record(was.getKey())));
    }

    /** Gives the trunk the entries of a branch that is not outdated. */
    void merge() {
        SpillMap<K, V> into = requireNonNull(trunk);
        found.keySet().forEach(into::remove);
        inHeap.forEach(into::put);
    }

    private byte[] record(K key) {
        Encoder record = new Encoder(0);
        if (get(key) instanceof V value) {
            codec.write.accept(value, record);
        }
        return record.toBytes();
    }

    private Encoder prefix() {
        return Space.SPILL.key().text(name.name());
    }

    private Encoder storeKey(K key) {
        Encoder out = prefix();
        codec.key.accept(key, out);
        return out;
    }

    public int size() {
        return inHeap.size() + inStore;
    }

    public boolean isEmpty() {
        return size() == 0 && trunk == null;
    }

    /** The value may be changed in place until the next {@link #trim}. */
    public @Nullable V get(K key) {
        if (trunk != null && !found.containsKey(key)) {
            byte[] record = trunk.record(key);
            found.put(key, record);
            if (record.length > 0) {
                inHeap.put(key, codec.read.apply(new Decoder(record)));
            }
        }
        V value = inHeap.get(key);
        if (value == null
                && inStore > 0
                && filter.mayHave(key.hashCode())
                && !fetched.contains(key)
                && batch.get(storeKey(key)) instanceof byte[] record) {
            value = codec.read.apply(new Decoder(record));
            inHeap.put(key, value);
            fetched.add(key);
            inStore--;
        }
        return value;
    }

    public void put(K key, V value) {
        remove(key);
        inHeap.put(key, value);
    }

    public @Nullable V remove(K key) {
        return get(key) == null ? null : inHeap.remove(key);
    }

    /** Only while nobody has a value in hand, and the batch is not marked. */
    public void trim() {
        if (!fetched.isEmpty()) {
            fetched.forEach(key -> batch.delete(storeKey(key)));
            fetched.clear();
            if (inStore == 0) {
                filter.clear();
            }
        }
        while (inHeap.size() > most) {
            Map.Entry<K, V> oldest = inHeap.pollFirstEntry();
            Encoder record = new Encoder();
            codec.write.accept(oldest.getValue(), record);
            batch.put(storeKey(oldest.getKey()), record);
            filter.add(oldest.getKey().hashCode());
            inStore++;
        }
    }
}
