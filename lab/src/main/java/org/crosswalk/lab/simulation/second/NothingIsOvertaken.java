package org.crosswalk.lab.simulation.second;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.lab.simulation.check.Violation;

/**
 * Promise 2, under any fault: once a peer shows a transaction, each earlier one of that origin shows too, or is listed as
 * held, or would change nothing in its tables.
 */
record NothingIsOvertaken(ReferenceScene scene) implements SightChecker {
    @Override
    public void sighted(Sight sight) {
        for (Transaction earlier : sight.pending()) {
            String id = scene.id(earlier);
            Optional<Transaction> overtaker = sight.shown().stream()
                    .filter(later -> later.stamp().origin() == earlier.stamp().origin()
                            && earlier.stamp().isBefore(later.stamp()))
                    .findFirst();
            if (overtaker.isPresent()
                    && sight.holds().stream()
                            .noneMatch(hold -> hold.transaction().equals(id))
                    && sight.readings().stream().allMatch(shown -> changes(earlier, shown, sight.peer()))) {
                throw new Violation(
                        this,
                        "at %d ms %s shows %s, but neither shows nor holds %s, which would change its tables"
                                .formatted(scene.cluster().nowMs(), sight.peer(), scene.id(overtaker.get()), id));
            }
        }
    }

    private boolean changes(Transaction added, List<Transaction> shown, String peer) {
        List<Transaction> more = new ArrayList<>(shown);
        more.add(added);
        return !scene.meaning(more, peer)
                .tables()
                .equals(scene.meaning(shown, peer).tables());
    }
}
