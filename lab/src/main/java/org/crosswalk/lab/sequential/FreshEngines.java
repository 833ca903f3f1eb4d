package org.crosswalk.lab.sequential;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.crosswalk.core.engine.ThirdEngine;
import org.crosswalk.engine.Engine;
import org.crosswalk.lab.costs.Bench;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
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

    public FreshEngines(Log log, SequentialRun run, Redefinition redefinition) {
        List<Network> editions = log.editions();
        Cluster cluster = log.cluster();
        bench = new Bench(
                editions.removeFirst(),
                cluster.networkKey(),
                name -> cluster.host(name).peerKey());
        SortedMap<Tau, Runnable> moves = new TreeMap<>();
        editions.forEach(
                next -> moves.put(requireNonNull(next.edition()).stamp(), () -> redefinition.apply(bench, next)));
        for (Host host : cluster.hosts()) {
            Log.on(host.disk()).forEach((stamp, entry) -> {
                // A peer logs an edition by itself, so its twin will too.
                if (editions.isEmpty() || run.hasEdits(stamp)) {
                    moves.put(stamp, () -> enter(host.name(), stamp, entry));
                }
            });
        }
        moves.values().forEach(Runnable::run);
    }

    public Engine engine(String peer) {
        return requireNonNull(bench.engines.get(peer));
    }

    public long frameBytes() {
        return bench.frameBytes;
    }

    private void enter(String origin, Tau stamp, byte[] entry) {
        if (bench.engines.get(origin) instanceof ThirdEngine engine) {
            engine.enter(stamp, entry);
            bench.wake(origin);
            bench.settle();
        }
    }
}
