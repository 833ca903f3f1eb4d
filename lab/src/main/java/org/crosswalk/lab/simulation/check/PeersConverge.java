package org.crosswalk.lab.simulation.check;

import java.util.List;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.lab.sim.Host;

/** Promises 4 and 5: in a quiet network, every peer's tables and holds are what the reference makes of the logs. */
record PeersConverge(Scene scene) implements Checker {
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
