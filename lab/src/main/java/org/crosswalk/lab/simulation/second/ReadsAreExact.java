package org.crosswalk.lab.simulation.second;

import java.util.List;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.lab.simulation.check.Violation;
import org.crosswalk.protocol.Hold;

/**
 * Promises 2 to 4, under any fault: whenever a peer says that it is exact, its tables and the holds of its constraints are
 * what the reference makes of the transactions that it says it shows.
 */
record ReadsAreExact(ReferenceScene scene) implements SightChecker {
    @Override
    public void sighted(Sight sight) {
        if (sight.isExact()
                && sight.readings().stream()
                        .noneMatch(shown -> difference(sight, shown).isEmpty())) {
            List<Transaction> shown = sight.readings().getFirst();
            throw new Violation(
                    this,
                    "at %d ms %s shows %s and not %s, but differs from the reference:%s"
                            .formatted(
                                    scene.cluster().nowMs(),
                                    sight.peer(),
                                    shown.stream().map(scene::id).toList(),
                                    sight.pending().stream().map(scene::id).toList(),
                                    difference(sight, shown)));
        }
    }

    private String difference(Sight sight, List<Transaction> shown) {
        List<Hold> ofConstraints = sight.holds().stream()
                .filter(hold -> !hold.reason().equals("waiting_for_peer"))
                // So is listed one that edits a row whose insert waits.
                .filter(hold -> !hold.reason().equals("row_held")
                        || sight.pending().stream().map(scene::id).noneMatch(hold.transaction()::equals))
                .toList();
        return Difference.between(scene.meaning(shown, sight.peer()), sight.tables(), ofConstraints);
    }
}
