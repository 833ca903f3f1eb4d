package org.crosswalk.lab.simulation.check;

import java.util.Map;
import java.util.TreeMap;

/**
 * Promise 1: each origin's log has exactly the transactions that it acknowledged. Clients send again until they are
 * answered, so one more in the log would be a repeat, or a refusal that changed something.
 */
record AcknowledgedEditsAreKept(Scene scene, Insides insides) implements Checker {
    @Override
    public void settled(long workMs) {
        Map<String, Insides.Logged> logged = new TreeMap<>();
        scene.cluster().hosts().forEach(host -> insides.log(host).forEach(one -> logged.put(one.id(), one)));
        for (Attempt attempt : scene.attempts()) {
            if (attempt.transaction().isPresent()
                    && logged.remove(attempt.transaction().get()) == null
                    && !attempt.mayBeLost()) {
                throw new Violation(this, attempt + " was acknowledged, but is not in the log, or shares its id");
            }
        }
        logged.values().removeIf(one -> !one.isAskedFor());
        if (!logged.isEmpty()) {
            throw new Violation(this, logged.keySet() + " were logged, but never acknowledged");
        }
    }
}
