package org.crosswalk.store;

import org.jspecify.annotations.Nullable;

/** Byte keys in unsigned order, with their values. */
public interface Contents {
    byte @Nullable [] get(byte[] key);

    /** Visits the keys from {@code from} up to, but not including, {@code to}. */
    void scan(byte[] from, byte[] to, Store.Visitor visitor);
}
