package org.crosswalk.cores;

import java.util.Locale;
import java.util.function.Function;
import org.crosswalk.core.lineage.DiskState;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.core.upgrade.Engines;
import org.crosswalk.engine.Coroutine;
import org.crosswalk.engine.Engine;
import org.crosswalk.engine.Identity;
import org.crosswalk.engine.SecondEngine;
import org.crosswalk.network.Network;
import org.crosswalk.recovery.Reset;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Store;

/**
 * The core that a network runs on. The two have different formats for data and links, so neither opens the other's folder or talks to its
 * peers.
 */
public enum CoreKind {
    SECOND(4, 9),
    /** Its format is not released. It is for trials, until it does all that the second does: see journal/two-cores-side-by-side.md. */
    THIRD(4, 10);

    public static final String VARIABLE = "CROSSWALK_CORE";

    private final int earliestFormat;
    private final int format;

    CoreKind(int earliestFormat, int format) {
        this.earliestFormat = earliestFormat;
        this.format = format;
    }

    /** The one that the environment names, which every peer that {@code up} starts inherits. */
    public static CoreKind chosen() {
        String name = System.getenv().getOrDefault(VARIABLE, "third");
        return switch (name.toLowerCase(Locale.ROOT)) {
            case "second" -> SECOND;
            case "third" -> THIRD;
            default ->
                throw new IllegalArgumentException(VARIABLE + " must be 'second' or 'third', not '" + name + "'");
        };
    }

    /** The format of the data and the frames that it writes. */
    public int format() {
        return format;
    }

    /** The store of this format, or of one in between, is converted when an engine opens it. */
    public int earliestFormat() {
        return earliestFormat;
    }

    public Engine open(
            Network network, Identity identity, Store store, Limits limits, Function<Runnable, Coroutine> coroutines) {
        return switch (this) {
            case SECOND ->
                new SecondEngine(network, identity, store, org.crosswalk.completion.Limits.USUAL, coroutines);
            case THIRD -> Engines.open(network, identity, store, limits, coroutines);
        };
    }

    /** Makes a store that has come from a backup start over when it meets its first neighbour. */
    public void markRestored(Store store) {
        switch (this) {
            case SECOND -> Reset.markRestored(store);
            case THIRD -> DiskState.markRestored(store);
        }
    }

    public boolean isRestored(Store store) {
        return this == SECOND ? Reset.isRestored(new Batch(store)) : DiskState.isRestored(new Batch(store));
    }
}
