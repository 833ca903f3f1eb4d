package org.crosswalk.lab.simulation.check;

import org.crosswalk.exchange.Transaction;

/** Promise 2, under any fault: a transaction that has had its turn at a peer never waits there again. */
record ShownTransactionsStay(Scene scene) implements Checker {
    @Override
    public void sighted(Sight sight) {
        for (Transaction transaction : sight.pending()) {
            if (sight.shownBefore().contains(transaction.stamp())) {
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
}
