package org.crosswalk.replay;

import java.util.Arrays;
import org.crosswalk.meaning.Rel;

/** A key of the store, with its hash. */
public record Key(byte[] bytes, long hash) {
    public Key(byte[] bytes) {
        this(bytes, Rel.hash(bytes));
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
