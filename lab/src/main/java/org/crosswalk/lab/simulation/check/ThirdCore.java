package org.crosswalk.lab.simulation.check;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import org.crosswalk.lab.sequential.FreshEngines;
import org.crosswalk.lab.sequential.Log;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.value.Tau;
import org.jspecify.annotations.Nullable;

/** The third core, whose quiet phases are judged by running the logs one transaction at a time. */
public final class ThirdCore implements Insides, Checker {
    private final Scene scene;
    private final StepsShowWholeTransactions steps;
    private @Nullable Expectation expected;

    public ThirdCore(Scene scene) {
        this.scene = scene;
        steps = new StepsShowWholeTransactions(scene);
    }

    @Override
    public List<Logged> log(Host host) {
        Set<Tau> unasked = host.network().edition() == null ? Set.of() : Log.withoutEdits(host, scene.cluster());
        return Log.on(host.disk()).keySet().stream()
                .map(stamp -> new Logged(host.name() + ":" + stamp.clock(), !unasked.contains(stamp)))
                .toList();
    }

    @Override
    public Set<Tau> copiesOn(MemoryStore disk, String owner) {
        return Sets.union(Log.on(disk).keySet(), Log.depositsOn(disk));
    }

    @Override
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
    }
}
