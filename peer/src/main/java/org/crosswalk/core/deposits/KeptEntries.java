package org.crosswalk.core.deposits;

import java.util.function.BiPredicate;
import org.crosswalk.core.storage.Space;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Tau;
import org.jspecify.annotations.Nullable;

/** Other peers' encrypted transactions, by the neighbour that has given them, then by origin and stamp. They outlast a recovery. */
final class KeptEntries {
    private final Batch batch;

    KeptEntries(Batch batch) {
        this.batch = batch;
    }

    private static Encoder prefix(int giver) {
        return Space.DEPOSIT.key().number(giver);
    }

    private static Encoder key(int giver, int origin, Tau stamp) {
        return prefix(giver).number(origin).tau(stamp);
    }

    private static Tau stampOf(byte[] key) {
        Decoder in = Decoder.ofKey(key);
        in.number();
        in.number();
        return in.tau();
    }

    void put(int giver, Tau stamp, byte[] encrypted) {
        batch.put(key(giver, stamp.origin(), stamp), encrypted);
    }

    /** Visits what a neighbour has given of its own log after this stamp, while the visitor returns true. */
    void scanLogOf(int origin, Tau after, BiPredicate<Tau, byte[]> visitor) {
        batch.scan(
                prefix(origin).number(origin),
                key(origin, origin, after.next()),
                (key, entry) -> visitor.test(stampOf(key), entry));
    }

    /** The same for all that it has given, after the entry of this stamp or from the start. */
    void scanGivenBy(int giver, @Nullable Tau after, BiPredicate<Tau, byte[]> visitor) {
        batch.scan(
                prefix(giver),
                after == null ? prefix(giver) : key(giver, after.origin(), after.next()),
                (key, entry) -> visitor.test(stampOf(key), entry));
    }
}
