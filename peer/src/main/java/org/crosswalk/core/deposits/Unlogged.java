package org.crosswalk.core.deposits;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.crosswalk.model.value.Tau;

/**
 * Leaves own transactions that are yet to be logged with all neighbours. An upgrade logs what is typed meanwhile only once its repair has
 * ended, which can take days. They are not confirmed, and so count as on one disk.
 */
final class Unlogged {
    private final OwnLog log;

    /** How far each neighbour has been sent them, on this connection and in this life of its. */
    private final Map<Neighbour, Tau> sent = new HashMap<>();

    private final Function<Tau, Optional<Map.Entry<Tau, byte[]>>> entryAfter;

    Unlogged(OwnLog log, Function<Tau, Optional<Map.Entry<Tau, byte[]>>> entryAfter) {
        this.log = log;
        this.entryAfter = entryAfter;
    }

    /** What finds no room goes once the neighbour has answered. */
    void sendTo(Neighbour keeper) {
        while (keeper.isGreeted()
                && !keeper.isFormer()
                && keeper.room() > 0
                && entryAfter.apply(sent.getOrDefault(keeper, Tau.NONE)).orElse(null)
                        instanceof Map.Entry<Tau, byte[]> next) {
            DepositSection.FORWARD.sayTo(keeper).tau(next.getKey()).bytes(log.toLeave(next.getKey(), next.getValue()));
            sent.put(keeper, next.getKey());
        }
    }

    void disconnected(Neighbour keeper) {
        sent.remove(keeper);
    }
}
