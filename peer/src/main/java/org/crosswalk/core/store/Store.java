package org.crosswalk.core.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A power cut keeps a prefix of the writes, and at least those before the last sync. */
public interface Store {
    byte @Nullable [] get(byte[] key);

    /** Visits the keys from {@code from} up to, but not including, {@code to}, in unsigned order. */
    void scan(byte[] from, byte[] to, Visitor visitor);

    /** The key is not empty. A null value deletes it. */
    @SuppressWarnings("ArrayRecordComponent")
    record Write(byte[] key, byte @Nullable [] value) {}

    interface Visitor {
        /** Returns whether to go on. It may read the store, and scan it too. */
        boolean visit(byte[] key, byte[] value);
    }

    /** Applies all the writes, in order, or none. Reads see them at once. */
    void write(List<Write> writes);

    /** Makes all earlier writes durable. */
    void sync();
}
