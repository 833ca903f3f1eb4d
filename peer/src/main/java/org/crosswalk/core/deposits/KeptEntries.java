package org.crosswalk.core.deposits;

import java.util.function.BiPredicate;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** Other peers' encrypted transactions, by origin and stamp. They outlast a recovery. */
final class KeptEntries {
    private final Batch batch;

    KeptEntries(Batch batch) {
        this.batch = batch;
    }

    private static Encoder prefix(int origin) {
        return Space.DEPOSIT.key().number(origin);
    }

    void put(Tau stamp, byte[] encrypted) {
        batch.put(prefix(stamp.origin()).tau(stamp), encrypted);
    }

    byte @Nullable [] get(Tau stamp) {
        return batch.get(prefix(stamp.origin()).tau(stamp));
    }

    /** Visits those of one origin after this stamp, while the visitor returns true. */
    void scanLogOf(int origin, Tau after, BiPredicate<Tau, byte[]> visitor) {
        batch.scan(prefix(origin), prefix(origin).tau(after.next()), (key, entry) -> {
            Decoder in = Decoder.ofKey(key);
            in.number();
            return visitor.test(in.tau(), entry);
        });
    }
}
