package org.crosswalk.lab.simulation.check;

import org.crosswalk.lab.sim.Host;
import org.crosswalk.model.api.Hold;

/** Promises 1 and 2: once all peers are back, none waits for another, and none is still recovering. */
record NobodyIsLeftWaiting(Scene scene) implements Checker {
    @Override
    public void settled(long workMs) {
        for (Host host : scene.cluster().hosts()) {
            if (!host.engine().status().state().equals("ready")) {
                throw new Violation(
                        this, "a peer is not ready: " + host.engine().status());
            }
            for (Hold hold : Scene.holds(host.engine())) {
                if (hold.reason().equals("waiting_for_peer")) {
                    throw new Violation(
                            this, "%s still holds %s: %s".formatted(host.name(), hold.transaction(), hold.message()));
                }
            }
        }
    }
}
