package org.crosswalk.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Goes through more keys than one batch should change, in a store that no turn is using. */
public final class Chunks {
    private static final int KEYS_PER_WRITE = 5_000;

    private Chunks() {}

    /** Visits every key with this prefix, and commits what the visitor writes as it goes. */
    public static void forEach(Batch batch, Encoder prefix, BiConsumer<byte[], byte[]> visitor) {
        forEachChunk(batch, prefix, chunk -> chunk.forEach(each -> visitor.accept(each.key(), each.value())));
    }

    public static void forEachChunk(Batch batch, Encoder prefix, Consumer<List<Stored>> visitor) {
        List<Stored> chunk = new ArrayList<>();
        do {
            Encoder first = chunk.isEmpty()
                    ? prefix
                    : new Encoder().raw(chunk.getLast().key()).octet(0);
            chunk.clear();
            batch.scan(
                    prefix, first, (key, value) -> chunk.add(new Stored(key, value)) && chunk.size() < KEYS_PER_WRITE);
            visitor.accept(chunk);
            batch.commit();
        } while (chunk.size() == KEYS_PER_WRITE);
    }

    public static void clear(Batch batch, Encoder prefix) {
        forEach(batch, prefix, (key, _) -> batch.delete(key));
    }

    @SuppressWarnings("ArrayRecordComponent")
    public record Stored(byte[] key, byte[] value) {}
}
