package org.crosswalk.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Salvage;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/** Hands to exchange what {@link Salvage} has saved, and drops it once a further change of definition no longer needs it. */
final class Salvaged {
    private static final String IS_LEFT = "salvage left";
    private static final int ROWS_AT_A_TIME = 1_000;

    private final Batch batch;
    private final Exchange exchange;
    private final Salvage salvage;
    /** A restart goes through them all again, which does no harm. */
    private Encoder next = Space.SALVAGE.key();

    private boolean isReplayed;

    Salvaged(String self, Recovery.Parts parts) {
        batch = parts.shared().batch();
        exchange = parts.exchange();
        salvage = new Salvage(self, parts.shared());
    }

    boolean isReplayed() {
        return isReplayed;
    }

    void replayNext() {
        List<Delivery> deliveries = new ArrayList<>();
        isReplayed = !visitNext((_, saved) -> deliveries.add(salvage.read(saved)));
        deliveries.removeIf(delivery -> delivery.adverts().isEmpty());
        exchange.receive(Stamp.FIRST, deliveries);
        batch.setCounter(IS_LEFT, 1);
    }

    boolean isLeft() {
        return batch.counter(IS_LEFT) != 0;
    }

    void dropNext() {
        batch.setCounter(IS_LEFT, visitNext((key, _) -> batch.delete(key)) ? 1 : 0);
    }

    /** Returns whether there may be more. If not, the next call starts from the first again. */
    private boolean visitNext(BiConsumer<byte[], byte[]> visitor) {
        List<byte[]> keys = new ArrayList<>();
        batch.scan(Space.SALVAGE.key(), next, (key, saved) -> {
            visitor.accept(key, saved);
            return keys.add(key) && keys.size() < ROWS_AT_A_TIME;
        });
        boolean hasMore = keys.size() == ROWS_AT_A_TIME;
        next = hasMore ? new Encoder().raw(keys.getLast()).octet(0) : Space.SALVAGE.key();
        return hasMore;
    }
}
