package org.crosswalk.core.admission;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.crosswalk.core.store.Batch;
import org.crosswalk.model.value.Tau;

/** Pending writes that {@link Visibility#with} can show for a moment, to learn what readers would see. */
public final class Preview {
    /** The matches that one transaction adds to a counted claim, and from how many counts. */
    record Matches(long more, int counts) {
        Matches plus(Matches other) {
            return new Matches(more + other.more, counts + other.counts);
        }
    }

    private final Set<Long> serials = new HashSet<>();
    private final Map<Long, Map<Tau, Matches>> byTally = new HashMap<>();

    Preview() {}

    public boolean has(long serial) {
        return serials.contains(serial);
    }

    public void add(PendingWrite write, Batch batch) {
        serials.addAll(write.serials());
        for (Part part : write.parts(batch)) {
            for (Part.Count count : part.counts()) {
                byTally.computeIfAbsent(count.tally(), _ -> new HashMap<>(2))
                        .merge(part.txn(), new Matches(count.more(), 1), Matches::plus);
            }
        }
    }

    /** What showing would uncover of a claim. */
    Matches uncovered(long tally, Predicate<Tau> isHeld) {
        return byTally.getOrDefault(tally, Map.of()).entrySet().stream()
                .filter(each -> !isHeld.test(each.getKey()))
                .map(Map.Entry::getValue)
                .reduce(new Matches(0, 0), Matches::plus);
    }
}
