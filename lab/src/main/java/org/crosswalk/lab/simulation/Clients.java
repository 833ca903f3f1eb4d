package org.crosswalk.lab.simulation;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.simulation.check.Attempt;
import org.crosswalk.lab.simulation.check.Checker;
import org.crosswalk.lab.simulation.script.Action;
import org.crosswalk.lab.simulation.script.Change;
import org.crosswalk.lab.simulation.script.Mark;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;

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
            send(
                    new Attempt(peer, changes, mark),
                    changes.stream()
                            .map(change -> change.toEdit(network.peer(peer)))
                            .toList());
        }
    }

    /** Marks are never undone, since the checkers count on them. */
    void undo(Action.Undo undo) {
        List<Attempt> made = attempts.reversed().stream()
                .filter(attempt -> attempt.peer().equals(undo.peer())
                        && attempt.transaction().isPresent()
                        && !attempt.changes().isEmpty())
                .toList();
        if (!made.isEmpty()) {
            Attempt undone = made.get(undo.back() % made.size());
            Change first = undone.changes().getFirst();
            String id = undone.transaction().orElseThrow();
            boolean isWhole = undo.isWhole()
                    && undone.changes().stream().noneMatch(change -> Mark.SIDES.contains(change.table()));
            if (!Mark.SIDES.contains(first.table())) {
                Table table =
                        isWhole ? null : network.peer(undo.peer()).tables().get(first.table());
                send(
                        new Attempt(undo.peer(), List.of(), null),
                        List.of(new Edit.Undo(id, table, isWhole ? List.of() : first.key())));
            }
        }
    }

    private void send(Attempt attempt, List<Edit> edits) {
        attempts.add(attempt);
        checkers.forEach(checker -> checker.submitted(attempt));
        submit(attempt, edits, "request-" + attempts.size());
    }

    boolean areAnswered() {
        return attempts.stream().allMatch(Attempt::isAnswered);
    }

    private void submit(Attempt attempt, List<Edit> edits, String id) {
        Runnable retry = () -> cluster.after(RETRY_MS, () -> submit(attempt, edits, id));
        if (!cluster.host(attempt.peer()).isUp()) {
            retry.run();
            return;
        }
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
