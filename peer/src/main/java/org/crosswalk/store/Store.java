package org.crosswalk.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A power cut keeps a prefix of the writes, and at least those before the last sync. */
public interface Store extends Contents {
    /** The key is not empty. A null value deletes it. */
    @SuppressWarnings("ArrayRecordComponent")
    record Write(byte[] key, byte @Nullable [] value) {}

    interface Visitor {
        /** Returns whether to go on. It may read the store, and scan it too. */
        boolean visit(byte[] key, byte[] value);
    }

    /** The store as it once was, for one thread, which need not be the one that writes. */
    interface Snapshot extends Contents {
        void close();
    }

    Snapshot snapshot();

    /** Applies all the writes, in order, or none. Reads see them at once. */
    void write(List<Write> writes);

    /** Makes all earlier writes durable. */
    void sync();
}
