package org.crosswalk.recovery;

import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.crosswalk.completion.Completion;
import org.crosswalk.store.Batch;
import org.jspecify.annotations.Nullable;

/**
 * Keeps clients away from a peer that has started over until it shows all that it can have shown before. Its rows may be
 * back while the seals that open them are not: a neighbour withholds those while it recovers too, and from a leaf that is behind.
 * Nor can a peer tell all that it had shown of what is stuck elsewhere, so it also waits while that is coming free.
 */
final class Curtain {
    private static final String IS_DOWN = "curtain";

    private final Batch batch;
    private final Collection<Neighbour> neighbours;

    /** The claims on what was sent to it meanwhile, which keep rows shut until it has closed them. */
    private @Nullable BooleanSupplier areClosed;

    Curtain(Batch batch, Collection<Neighbour> neighbours) {
        this.batch = batch;
        this.neighbours = neighbours;
    }

    static void lower(Batch batch) {
        batch.setCounter(IS_DOWN, 1);
    }

    boolean isDown() {
        return batch.counter(IS_DOWN) != 0;
    }

    void heard(Neighbour neighbour, Envelope envelope) {
        if (isDown() && !envelope.isRecovering() && !envelope.withholdsSeals()) {
            batch.setCounter(hasTold(neighbour), 1);
        }
    }

    List<Neighbour> awaited() {
        return neighbours.stream()
                .filter(neighbour -> isDown() && batch.counter(hasTold(neighbour)) == 0)
                .toList();
    }

    /** To be called when the peer has nothing left to show. Returns whether that ends its recovery. */
    boolean raise(Completion completion, BooleanSupplier hasCaughtUp) {
        if (!isDown() || !awaited().isEmpty()) {
            return false;
        }
        areClosed = areClosed == null ? completion.watchClosings() : areClosed;
        boolean rises = areClosed.getAsBoolean() && hasCaughtUp.getAsBoolean();
        if (rises) {
            batch.setCounter(IS_DOWN, 0);
        }
        return rises;
    }

    private static String hasTold(Neighbour neighbour) {
        return "has all seals of " + neighbour.id;
    }
}
