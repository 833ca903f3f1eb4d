package org.crosswalk.plan;

import com.dynatrace.hash4j.hashing.Hashing;

/** Stored and sent numbers for peers, tables and mappings. They depend on the name alone, so they outlive other changes. */
public final class Ids {
    private Ids() {}

    public static int of(String name) {
        return (int) wide(name);
    }

    static long wide(String name) {
        return Hashing.komihash5_0().hashCharsToLong(name);
    }
}
