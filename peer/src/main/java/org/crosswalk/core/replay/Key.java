package org.crosswalk.core.replay;

import java.util.Arrays;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.store.Batch;
import org.jspecify.annotations.Nullable;

/** A key of the store, with its hash. */
public record Key(byte[] bytes, long hash) {
    public Key(byte[] bytes) {
        this(bytes, Rel.hash(bytes));
    }

    /** For a cursor, which is null at its start. */
    public static byte[] bytesOf(@Nullable Key key) {
        return key == null ? Batch.NOTHING : key.bytes;
    }

    public static @Nullable Key orNull(byte[] bytes) {
        return bytes.length == 0 ? null : new Key(bytes);
    }

    boolean startsWith(Key prefix) {
        int length = prefix.bytes.length;
        return length <= bytes.length && Arrays.equals(bytes, 0, length, prefix.bytes, 0, length);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Key key && hash == key.hash && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
        return (int) hash;
    }
}
