package org.crosswalk.recovery;

import org.crosswalk.network.FirstDefaults;
import org.crosswalk.network.Peer;
import org.crosswalk.store.*;

/** The mark of a store that has come from a backup. Such a peer starts over when it first meets a neighbour. */
public final class Reset {
    private Reset() {}

    public static void markRestored(Store store) {
        Batch batch = new Batch(store);
        Meta meta = new Meta(batch);
        meta.series = 0;
        meta.save(batch);
        batch.setCounter("restored", 1);
        batch.commit();
        store.sync();
    }

    public static boolean isRestored(Batch batch) {
        return batch.counter("restored") != 0;
    }

    public static void requireReadable(Store store, Peer peer, FirstDefaults defaults) {
        throw new UnsupportedOperationException("upgrades are not supported");
    }
}
