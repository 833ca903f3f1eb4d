package org.crosswalk.lab.simulation.check;

import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Promise 1: each origin's log has exactly the transactions that it acknowledged. Clients send again until they are
 * answered, so one more in the log would be a repeat, or a refusal that changed something.
 */
record AcknowledgedEditsAreKept(Scene scene, Insides insides) implements Checker {
    @Override
    public void settled(long workMs) {
        Set<String> logged = scene.cluster().hosts().stream()
                .flatMap(host -> insides.log(host).stream())
                .filter(Insides.Logged::isAskedFor)
                .map(Insides.Logged::id)
                .collect(Collectors.toCollection(TreeSet::new));
        for (Attempt attempt : scene.attempts()) {
            if (attempt.transaction().isPresent()
                    && !logged.remove(attempt.transaction().get())
                    && !attempt.mayBeLost()) {
                throw new Violation(this, attempt + " was acknowledged, but is not in the log, or shares its id");
            }
        }
        if (!logged.isEmpty()) {
            throw new Violation(this, logged + " were logged, but never acknowledged");
        }
    }
}
