package org.crosswalk.lab.simulation.check;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import org.crosswalk.lab.sequential.FreshEngines;
import org.crosswalk.lab.sequential.Log;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** What the simulator reads of the peers' logs. It judges quiet phases by running them one transaction at a time. */
public final class Insides implements Checker {
    /** A transaction that a client has asked for, or one that the peer has logged by itself. */
    public record Logged(String id, boolean isAskedFor) {}

    private final Scene scene;
    private final StepsShowWholeTransactions steps;
    private @Nullable Expectation expected;

    public Insides(Scene scene) {
        this.scene = scene;
        steps = new StepsShowWholeTransactions(scene);
    }

    /** A running peer's own transactions, in their order. */
    public List<Logged> log(Host host) {
        Set<Tau> unasked = host.network().edition() == null
                ? Log.withKeptHistory(host.disk())
                : Log.withoutEdits(host, scene.cluster());
        Set<Tau> again = Log.enteredAgain(host, scene.cluster());
        Set<Tau> kept = Log.withKeptGuards(host, scene.cluster());
        return Log.on(host.disk()).keySet().stream()
                .map(stamp -> new Logged(
                        host.name() + ":" + stamp.clock(),
                        !unasked.contains(stamp) && !again.contains(stamp) && !kept.contains(stamp)))
                .toList();
    }

    /** The transactions that a disk could give back: its owner's, and those that are deposited there. */
    public Set<Tau> copiesOn(MemoryStore disk, String owner) {
        return Sets.union(Log.on(disk).keySet(), Log.depositsOn(disk));
    }

    /** The checkers that know what the logs mean. */
    public List<Checker> checkers() {
        return List.of(this, steps);
    }

    @Override
    public void settled(long workMs) {
        Log log = Log.of(scene.hosts().getFirst().network(), scene.cluster());
        if (expected != null) {
            steps.follow(expected, log);
        }
        expected = expected == null ? Expectation.of(log, FreshEngines.Redefinition.PLAIN) : expected.after(log);
        expected.require(scene);
        scene.hosts().forEach(new NoSpeakerIsBehind()::judge);
    }
}
