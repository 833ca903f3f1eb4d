package org.crosswalk.lab.simulation;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.crosswalk.host.definition.DefinitionException;
import org.crosswalk.lab.simulation.script.Action;
import org.crosswalk.lab.simulation.script.Case;
import org.crosswalk.lab.simulation.script.Change;
import org.crosswalk.lab.simulation.script.Mark;
import org.crosswalk.model.network.Network;

/** Makes a failing case smaller, one part at a time, while it fails in the same way, for a limited time. */
final class Shrinker {
    private static final long PATIENCE_SECONDS = 60;
    /** Far more than a sound case takes, and little enough for shrinking one that is too slow. */
    private static final WorkLimit TIGHT = new WorkLimit(WorkLimit.USUAL.iterations() / 12);

    private Shrinker() {}

    static Verdict shrink(Verdict failed) {
        WorkLimit limit = failed.isSlow() ? TIGHT : WorkLimit.USUAL;
        Verdict smallest = failed;
        List<Case> candidates = failed.played().smaller();
        // Going on from the same position, and round again, spares trying first what has just been of no use.
        int next = 0;
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(PATIENCE_SECONDS);
        for (int inVain = 0; inVain < candidates.size() && System.nanoTime() < deadline; ) {
            next %= candidates.size();
            Optional<Verdict> verdict = play(candidates.get(next), limit)
                    .filter(again -> again.kind().equals(failed.kind()));
            if (verdict.isPresent()) {
                smallest = verdict.get();
                candidates = smallest.played().smaller();
                inVain = 0;
            } else {
                next++;
                inVain++;
            }
        }
        return smallest;
    }

    /** Empty if the case no longer makes sense. */
    private static Optional<Verdict> play(Case candidate, WorkLimit limit) {
        Network network;
        try {
            network = candidate.blueprint().read();
        } catch (DefinitionException _) {
            return Optional.empty();
        }
        return candidate.script().stream().allMatch(action -> suits(action, network))
                ? Optional.of(Trial.play(candidate, network, limit))
                : Optional.empty();
    }

    private static boolean suits(Action action, Network network) {
        return switch (action) {
            case Action.Undo undo -> network.peers().containsKey(undo.peer());
            case Action.Commit(String peer, List<Change> changes, Mark mark) ->
                network.peers().containsKey(peer)
                        && changes.stream().allMatch(change -> change.suits(network.peer(peer)))
                        && (mark == null || network.peer(peer).tables().keySet().containsAll(mark.sides()));
            case Action.Fault fault -> network.peers().containsKey(fault.peer());
            case Action.Skew skew -> network.peers().containsKey(skew.peer());
            case Action.Draw _, Action.Wait _, Action.Settle _ -> true;
        };
    }
}
