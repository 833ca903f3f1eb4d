package org.crosswalk.lab.simulation.second;

import java.util.List;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.simulation.check.Checker;
import org.crosswalk.lab.simulation.check.Scene;
import org.crosswalk.lab.simulation.check.Violation;

/** Promises 4 and 5: in a quiet network, every peer's tables and holds are what the reference makes of the logs. */
record PeersConverge(ReferenceScene scene) implements Checker {
    @Override
    public void settled(long workMs) {
        List<Transaction> logs = scene.logs();
        for (Host host : scene.cluster().hosts()) {
            String difference =
                    Difference.between(scene.meaning(logs, host.name()), host.tables(), Scene.holds(host.engine()));
            if (!difference.isEmpty()) {
                throw new Violation(this, host.name() + " differs from the reference:" + difference);
            }
        }
    }
}
