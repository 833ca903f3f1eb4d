package org.crosswalk.core.laptops;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/** When one laptop has been out of touch with its campus, by the campus's clock. The first absence of a disk has no beginning. */
final class Absences {
    private static final char BY_END = 'a';

    private final Batch batch;
    private final int laptop;
    private boolean isAway;

    Absences(Batch batch, int laptop) {
        this.batch = batch;
        this.laptop = laptop;
        isAway = batch.get(key().tau(Tau.NEVER)) != null;
    }

    private Encoder key() {
        return Space.LIMITED.key().octet(BY_END).number(laptop);
    }

    boolean isEmpty() {
        return firstFrom(Tau.NONE).isEmpty();
    }

    /** A hello raises the clock past all that the laptop has committed while it was away. */
    void note(boolean isConnected, long clock) {
        if (isConnected && isAway) {
            batch.put(
                    key().tau(Tau.stamp(clock, Tau.EDITIONS)),
                    new Encoder().number(firstFrom(Tau.stamp(clock, 0)).getFirst()));
            batch.delete(key().tau(Tau.NEVER));
        } else if (!isConnected && !isAway) {
            batch.put(key().tau(Tau.NEVER), new Encoder().number(isEmpty() ? 0 : clock));
        }
        isAway = !isConnected;
    }

    /** The clock at which the laptop had last been in touch when it made a transaction. */
    long contactBefore(Tau txn) {
        return firstFrom(txn).stream().reduce(txn.clock(), Math::min);
    }

    /** The beginning of the first absence that had not ended by then, if there is one. */
    private List<Long> firstFrom(Tau tau) {
        List<Long> found = new ArrayList<>(1);
        batch.scan(key(), key().tau(tau), (_, since) -> !found.add(new Decoder(since).number()));
        return found;
    }
}
