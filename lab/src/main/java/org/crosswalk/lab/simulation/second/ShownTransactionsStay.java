package org.crosswalk.lab.simulation.second;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.lab.simulation.check.Violation;
import org.crosswalk.network.Mapping;
import org.crosswalk.plan.Ids;

/** Promise 2, under any fault: a transaction that has had its turn at a peer never waits there again. */
record ShownTransactionsStay(ReferenceScene scene) implements SightChecker {
    @Override
    public void sighted(Sight sight) {
        for (Transaction transaction : sight.pending()) {
            if (sight.shownBefore().contains(transaction.stamp()) && mayReach(transaction, sight.peer())) {
                throw new Violation(
                        this,
                        "%s showed %s, and at %d ms no longer does"
                                .formatted(
                                        sight.peer(),
                                        scene.id(transaction),
                                        scene.cluster().nowMs()));
            }
        }
    }

    /** A peer also hears the seals of origins from which no mappings lead to it, and need not remember those. */
    private boolean mayReach(Transaction transaction, String peer) {
        Traverser<String> upstream = Traverser.forGraph(target -> scene.network().mappings().stream()
                .filter(mapping -> mapping.target().equals(target))
                .map(Mapping::source)
                .toList());
        return Streams.stream(upstream.breadthFirst(peer))
                .anyMatch(origin -> Ids.of(origin) == transaction.stamp().origin());
    }
}
