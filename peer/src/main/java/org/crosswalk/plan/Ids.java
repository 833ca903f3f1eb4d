package org.crosswalk.plan;

import com.dynatrace.hash4j.hashing.Hashing;
import org.crosswalk.network.Mapping;

/** Stored and sent numbers for peers, tables and mappings. They depend on the name alone, so they outlive other changes. */
public final class Ids {
    private Ids() {}

    public static int of(String name) {
        return (int) wide(name);
    }

    /** A mapping that is given other ends is another one. */
    public static int of(Mapping mapping) {
        return of(String.join(" ", mapping.name(), mapping.source(), mapping.target()));
    }

    static long wide(String name) {
        return Hashing.komihash5_0().hashCharsToLong(name);
    }
}
