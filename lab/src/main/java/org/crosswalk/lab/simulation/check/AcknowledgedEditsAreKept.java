package org.crosswalk.lab.simulation.check;

import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Plan;

/**
 * Promise 1: each origin's log has exactly the transactions that it acknowledged. Clients send again until they are
 * answered, so one more in the log would be a repeat, or a refusal that changed something.
 */
record AcknowledgedEditsAreKept(Scene scene) implements Checker {
    @Override
    public void settled(long workMs) {
        Set<String> logged = scene.logs().stream()
                .filter(this::isAskedFor)
                .map(scene::id)
                .collect(Collectors.toCollection(TreeSet::new));
        for (Attempt attempt : scene.attempts()) {
            if (attempt.transaction().isPresent()
                    && !logged.remove(attempt.transaction().get())
                    && !attempt.mayBeLost()) {
                throw new Violation(this, attempt + " was acknowledged, but is not in the log, or shares its id");
            }
        }
        if (!logged.isEmpty()) {
            throw new Violation(this, logged + " were logged, but never acknowledged");
        }
    }

    /** A peer whose rules recall cells logs by itself what edits have seen, which changes no row here. */
    private boolean isAskedFor(Transaction transaction) {
        return transaction.writes().isEmpty()
                || !transaction.writes().stream().allMatch(Transaction.Write::isRecollection)
                || !hasRecallingRules(transaction.stamp().origin());
    }

    private boolean hasRecallingRules(int peer) {
        Catalogue catalogue = new Catalogue(scene.network());
        return Plan.of(catalogue, catalogue.peer(peer)).rules().stream()
                .flatMap(rule -> rule.cells().stream())
                .anyMatch(cell -> !cell.recalled().isEmpty());
    }
}
