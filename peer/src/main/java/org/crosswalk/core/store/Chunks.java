package org.crosswalk.core.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Goes through more keys than one batch should change, in a store that no turn is using. */
public final class Chunks {
    private static final int KEYS_PER_WRITE = 5_000;

    private static final int BYTES_PER_WRITE = 8 << 20;

    private Chunks() {}

    /** Visits every key with this prefix, and commits what the visitor writes as it goes. */
    public static void forEach(Batch batch, Encoder prefix, BiConsumer<byte[], byte[]> visitor) {
        forEachChunk(batch, prefix, chunk -> chunk.forEach(each -> visitor.accept(each.key(), each.value())));
    }

    public static void forEachChunk(Batch batch, Encoder prefix, Consumer<List<Stored>> visitor) {
        forEachChunk(batch, prefix, null, visitor);
    }

    /** Begins after the key that is done, if there is one. */
    public static void forEachChunk(
            Batch batch, Encoder prefix, byte @Nullable [] done, Consumer<List<Stored>> visitor) {
        List<Stored> chunk = new ArrayList<>();
        long[] bytes = {0};
        do {
            byte[] last = chunk.isEmpty() ? done : chunk.getLast().key();
            Encoder first = last == null ? prefix : new Encoder().raw(last).octet(0);
            chunk.clear();
            bytes[0] = 0;
            batch.scan(prefix, first, (key, value) -> {
                chunk.add(new Stored(key, value));
                bytes[0] += key.length + value.length;
                return hasRoom(chunk, bytes[0]);
            });
            visitor.accept(chunk);
            batch.commit();
        } while (!hasRoom(chunk, bytes[0]));
    }

    private static boolean hasRoom(List<Stored> chunk, long bytes) {
        return chunk.size() < KEYS_PER_WRITE && bytes < BYTES_PER_WRITE;
    }

    public static void clear(Batch batch, Encoder prefix) {
        forEach(batch, prefix, (key, _) -> batch.delete(key));
    }

    @SuppressWarnings("ArrayRecordComponent")
    public record Stored(byte[] key, byte[] value) {}
}
