package org.crosswalk.lab.simulation.check;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import org.crosswalk.lab.sequential.FreshEngines;
import org.crosswalk.lab.sequential.Log;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.value.Tau;

/** The third core, whose logs are judged by running them one transaction at a time. */
public record ThirdCore(Scene scene) implements Insides, Checker {
    @Override
    public List<Logged> log(Host host) {
        return Log.on(host.disk()).keySet().stream()
                .map(stamp -> new Logged(host.name() + ":" + stamp.clock(), true))
                .toList();
    }

    @Override
    public Set<Tau> copiesOn(MemoryStore disk, String owner) {
        return Sets.union(Log.on(disk).keySet(), Log.depositsOn(disk));
    }

    @Override
    public List<Checker> checkers() {
        return List.of(this);
    }

    @Override
    public void settled(long workMs) {
        Expectation.of(Log.of(scene.network(), scene.cluster()), FreshEngines.Redefinition.PLAIN)
                .require(scene);
    }
}
