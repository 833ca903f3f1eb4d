package org.crosswalk.lab.simulation;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.simulation.check.Attempt;
import org.crosswalk.lab.simulation.check.Checker;
import org.crosswalk.lab.simulation.script.Action;
import org.crosswalk.lab.simulation.script.Change;
import org.crosswalk.lab.simulation.script.Mark;
import org.crosswalk.network.Network;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Outcome;

/** Sends transactions as a careful client does: under an id, again and again, until each is committed or refused. */
record Clients(Network network, Cluster cluster, List<Attempt> attempts, List<Checker> checkers) {
    private static final long RETRY_MS = 700;

    /** A mark is left out while its order among the origin's other marks would be in doubt. */
    void send(Action.Commit commit, boolean mayMark) {
        String peer = commit.peer();
        boolean isAlone = attempts.stream()
                .allMatch(other -> other.isAnswered() || !other.peer().equals(peer));
        Mark mark = mayMark && isAlone ? commit.mark() : null;
        List<Change> changes = new ArrayList<>(commit.changes());
        if (mark != null) {
            changes.addAll(mark.changes(cluster.host(peer).tables()));
        }
        if (!changes.isEmpty()) {
            Attempt attempt = new Attempt(peer, changes, mark);
            attempts.add(attempt);
            checkers.forEach(checker -> checker.submitted(attempt));
            submit(attempt, "request-" + attempts.size());
        }
    }

    boolean areAnswered() {
        return attempts.stream().allMatch(Attempt::isAnswered);
    }

    private void submit(Attempt attempt, String id) {
        Runnable retry = () -> cluster.after(RETRY_MS, () -> submit(attempt, id));
        if (!cluster.host(attempt.peer()).isUp()) {
            retry.run();
            return;
        }
        List<Edit> edits = attempt.changes().stream()
                .map(change -> change.toEdit(network.peer(attempt.peer())))
                .toList();
        cluster.submit(attempt.peer(), id, edits, outcome -> {
            if (outcome instanceof Outcome.Unavailable) {
                retry.run();
            } else {
                attempt.answer(outcome);
                attempt.transaction()
                        .ifPresent(
                                transaction -> checkers.forEach(checker -> checker.acknowledged(attempt, transaction)));
            }
        });
    }
}
