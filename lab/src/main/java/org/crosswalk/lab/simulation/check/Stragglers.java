package org.crosswalk.lab.simulation.check;

import java.util.HashMap;
import java.util.Map;
import org.crosswalk.network.Network;
import org.crosswalk.protocol.Status;

/**
 * Notices when a laptop is left behind. Nobody waits for one, so what its mappings give back for another peer's transaction
 * then comes as a step of its own, and no peer can be exact until things have settled.
 */
final class Stragglers {
    private static final long BEHIND_MS = 1_000;

    private final Map<String, Long> owedSinceMs = new HashMap<>();
    private boolean hasAny;

    void watch(Network network, Status campus, long nowMs) {
        for (Status.Link link : campus.links()) {
            if (link.backlog() == 0) {
                owedSinceMs.remove(link.peer());
            } else if (givesBack(network, link.peer())) {
                hasAny |=
                        nowMs - owedSinceMs.computeIfAbsent(link.peer(), _ -> nowMs) >= BEHIND_MS || !link.connected();
            }
        }
    }

    boolean hasAny() {
        return hasAny;
    }

    void forget() {
        hasAny = false;
    }

    private static boolean givesBack(Network network, String peer) {
        return network.peers().containsKey(peer)
                && network.peer(peer).link() == null
                && network.neighbours(peer).size() == 1
                && network.mappings().stream()
                        .anyMatch(mapping -> mapping.source().equals(peer));
    }
}
