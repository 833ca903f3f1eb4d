package org.crosswalk.lab.sequential;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.crosswalk.core.engine.ThirdEngine;
import org.crosswalk.engine.Engine;
import org.crosswalk.lab.costs.Bench;
import org.crosswalk.lab.costs.Costs;
import org.crosswalk.network.Network;
import org.crosswalk.value.Tau;

/** New engines, on perfect links, that have run a log one transaction at a time. */
public final class FreshEngines {
    /** Opens the engines under another definition. */
    public interface Redefinition {
        Redefinition PLAIN = (bench, next) -> bench.redefine(next, next.peers().keySet());

        void apply(Bench bench, Network next);
    }

    private final Bench bench;
    private final Redefinition redefinition;
    private final Set<Tau> done = new HashSet<>();

    /** They have run nothing yet. */
    public FreshEngines(Log log, Redefinition redefinition) {
        this.redefinition = redefinition;
        bench = new Bench(log.editions().getFirst(), log.cluster().networkKey(), log::peerKey);
    }

    /** Runs the rest of a log, which the sequential run has been through. */
    public void catchUp(Log log, SequentialRun run) {
        List<Network> editions = log.editions();
        editions.removeFirst();
        SortedMap<Tau, Runnable> moves = new TreeMap<>();
        editions.forEach(
                next -> moves.put(requireNonNull(next.edition()).stamp(), () -> redefinition.apply(bench, next)));
        log.entries().forEach((stamp, entry) -> {
            // A peer logs an edition by itself, so its twin will too.
            if (editions.isEmpty() || run.hasEdits(stamp)) {
                moves.put(stamp, () -> enter(run.origin(stamp), stamp, entry));
            }
        });
        moves.forEach((stamp, move) -> {
            if (done.add(stamp)) {
                move.run();
            }
        });
    }

    public Engine engine(String peer) {
        return bench.engine(peer);
    }

    public long frameBytes() {
        return bench.costs().of(Costs.Count.SENT_BYTES);
    }

    private void enter(String origin, Tau stamp, byte[] entry) {
        if (bench.engines().get(origin) instanceof ThirdEngine engine) {
            engine.enter(stamp, entry);
            bench.wake(origin);
            bench.settle();
        }
    }
}
