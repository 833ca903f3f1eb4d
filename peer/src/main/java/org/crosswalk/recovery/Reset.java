package org.crosswalk.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.crosswalk.log.Log;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.store.Store;

/** Makes a peer start over: it keeps its log, its clients' ids and its neighbours' deposits, and drops all that follows from logs. */
public final class Reset {
    /** The names of the counters that survive start with this. */
    public static final String KEPT = Log.KEPT;

    private static final String UNDER_WAY = KEPT + "resetting";
    private static final Set<Space> KEPT_SPACES = Set.of(Space.LOG, Space.REQUEST, Space.DEPOSIT);
    private static final int KEYS_PER_WRITE = 20_000;

    private Reset() {}

    /** Whether a peer that opens this store must start over. */
    public static boolean isDue(Store store, boolean hasRunBefore) {
        Batch batch = new Batch(store);
        return batch.counter(UNDER_WAY) != 0 || (hasRunBefore && Lineage.isBlank(batch));
    }

    /** Nothing that was opened on the store before may be used afterwards. */
    public static void run(Store store, long nonce) {
        Batch batch = new Batch(store);
        batch.setCounter(UNDER_WAY, 1);
        batch.commit();
        for (Space space : Space.values()) {
            if (!KEPT_SPACES.contains(space)) {
                clear(space, batch);
            }
        }
        Rebuild.begin(batch, nonce);
        batch.setCounter(UNDER_WAY, 0);
        batch.commit();
    }

    private static void clear(Space space, Batch batch) {
        List<byte[]> keys = new ArrayList<>();
        do {
            Encoder first = keys.isEmpty() ? space.key() : new Encoder().raw(keys.getLast());
            keys.clear();
            batch.scan(space.key(), first, (key, _) -> keys.add(key) && keys.size() < KEYS_PER_WRITE);
            keys.stream()
                    .filter(key -> space != Space.COUNTER || !Decoder.ofKey(key).text().startsWith(KEPT))
                    .forEach(batch::delete);
            batch.commit();
        } while (keys.size() == KEYS_PER_WRITE);
    }
}
