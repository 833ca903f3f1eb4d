package org.crosswalk.recovery;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.crosswalk.completion.Showings;
import org.crosswalk.exchange.Marks;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/**
 * Leaves this peer's {@link Showings} with its neighbours, and keeps theirs until they are stable. They leave with the step that
 * shows them. A recovery needs every neighbour, so it does not matter which has which.
 */
final class Memory {
    private static final int KEEPERS = 2;

    /** A link may have died unnoticed, so those come first that have just been heard. */
    private static final Comparator<Neighbour> BEST_FIRST = Comparator.<Neighbour, Boolean>comparing(
                    neighbour -> neighbour.isLaptop)
            .thenComparingLong(neighbour -> -Objects.requireNonNull(neighbour.open()).heardAt);

    private final Batch batch;
    private final Marks marks;
    private final Showings showings;
    private final Collection<Neighbour> neighbours;

    /** For each origin, a clock before which nothing is kept. */
    private final Map<Integer, Long> oldest = new HashMap<>();

    Memory(Recovery.Parts parts, Collection<Neighbour> neighbours) {
        this.neighbours = neighbours;
        batch = parts.shared().batch();
        marks = parts.shared().marks();
        showings = parts.completion().showings();
        batch.forEach(Space.SHOWING.key(), (key, _) -> note(Stamp.readByOrigin(Decoder.ofKey(key))));
    }

    /** Gives what is untold to some sessions, to leave with this turn. */
    void tell() {
        List<Neighbour> connected = !showings.hasUntold()
                ? List.of()
                : neighbours.stream()
                        .filter(neighbour -> neighbour.open() != null)
                        .sorted(BEST_FIRST)
                        .toList();
        for (Stamp shown : connected.isEmpty() ? List.<Stamp>of() : showings.takeUntold()) {
            // An outage must cost nothing at a neighbour that does not hear of it anyway.
            List<Neighbour> concerned = connected.stream()
                    .filter(neighbour -> neighbour.link.follows(shown))
                    .limit(KEEPERS)
                    .toList();
            for (Neighbour keeper : Iterables.limit(concerned.isEmpty() ? connected : concerned, KEEPERS)) {
                Session session = Objects.requireNonNull(keeper.open());
                session.showings.add(shown);
                session.isKeeper = true;
            }
        }
    }

    /** A neighbour has lost its disk, or a connection that some were sent on. */
    void tellAgain() {
        showings.tellAgain();
    }

    /** The owner is this peer for those that are given back to it. */
    void keep(int owner, List<Stamp> shown) {
        for (Stamp transaction : shown) {
            if (!marks.isStable(transaction)) {
                batch.put(key(transaction).fixed32(owner), Batch.NOTHING);
                note(transaction);
            }
        }
    }

    List<Stamp> keptFor(int owner) {
        List<Stamp> kept = new ArrayList<>();
        batch.forEach(Space.SHOWING.key(), (key, _) -> {
            Decoder in = Decoder.ofKey(key);
            Stamp transaction = Stamp.readByOrigin(in);
            if (in.fixed32() == owner) {
                kept.add(transaction);
            }
        });
        return kept;
    }

    /** Every peer shows what is stable. */
    void forgetStable() {
        oldest.entrySet().removeIf(each -> {
            Stamp first = new Stamp(each.getValue(), each.getKey());
            if (marks.isStable(first)) {
                each.setValue(forgetFrom(first));
            }
            return each.getValue() == Long.MAX_VALUE;
        });
    }

    /** Returns the oldest clock of that origin that is left. */
    private long forgetFrom(Stamp first) {
        long[] left = {Long.MAX_VALUE};
        batch.scan(Space.SHOWING.key().fixed32(first.origin()), key(first), (key, _) -> {
            Stamp transaction = Stamp.readByOrigin(Decoder.ofKey(key));
            if (!marks.isStable(transaction)) {
                left[0] = transaction.clock();
                return false;
            }
            batch.delete(key);
            return true;
        });
        return left[0];
    }

    private void note(Stamp transaction) {
        oldest.merge(transaction.origin(), transaction.clock(), Math::min);
    }

    private static Encoder key(Stamp transaction) {
        return transaction.writeByOrigin(Space.SHOWING.key());
    }
}
