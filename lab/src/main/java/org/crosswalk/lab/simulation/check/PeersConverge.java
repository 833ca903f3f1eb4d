package org.crosswalk.lab.simulation.check;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.lab.reference.Meaning;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.log.Transaction;

/** Promises 4 and 5: in a quiet network, every peer's tables and holds are what the reference makes of the logs. */
record PeersConverge(Scene scene) implements Checker {
    @Override
    public void settled(long workMs) {
        List<Transaction> logs = scene.logs();
        for (Host host : scene.cluster().hosts()) {
            String difference = difference(scene.meaning(logs, host.name()), host);
            if (!difference.isEmpty()) {
                throw new Violation(this, host.name() + " differs from the reference:" + difference);
            }
        }
    }

    private static String difference(Meaning expected, Host host) {
        String difference = Difference.between(expected, host.tables());
        Map<String, String> held = new TreeMap<>();
        Scene.holds(host.engine()).forEach(hold -> held.put(hold.transaction(), hold.reason()));
        return held.keySet().equals(expected.held())
                ? difference
                : difference + "\n  held: expected %s, actual %s".formatted(expected.held(), held);
    }
}
