package org.crosswalk.lab.simulation.second;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.crosswalk.completion.Gap;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.network.Network;
import org.crosswalk.plan.Ids;
import org.crosswalk.protocol.Status;

/**
 * Notices for which transactions a laptop is left behind. Nobody waits for one, so what its mappings give back for those comes
 * as a step of its own.
 */
final class Stragglers {
    private static final long BEHIND_MS = 1_000;

    private final ReferenceScene scene;
    private final Map<String, Long> owedSinceMs = new HashMap<>();
    private final Set<Gap> gaps = new LinkedHashSet<>();

    Stragglers(ReferenceScene scene) {
        this.scene = scene;
    }

    void watch(Status campus, Supplier<List<Transaction>> committed) {
        long nowMs = scene.cluster().nowMs();
        for (Status.Link link : campus.links()) {
            if (!givesBack(scene.network(), link.peer())) {
                continue;
            }
            if (link.backlog() == 0) {
                owedSinceMs.remove(link.peer());
            } else if (nowMs - owedSinceMs.computeIfAbsent(link.peer(), _ -> nowMs) >= BEHIND_MS
                    || !link.connected()
                    || isRecovering(link.peer())) {
                committed.get().forEach(transaction -> note(scene.cluster().host(link.peer()), transaction.stamp()));
            }
        }
    }

    /** What the laptops may have yet to give back. */
    Set<Gap> gaps() {
        return gaps;
    }

    /** All have caught up. */
    void forget() {
        gaps.clear();
    }

    /** Its campus then gives up on it at once. */
    private boolean isRecovering(String laptop) {
        Host host = scene.cluster().host(laptop);
        return host.isUp() && host.engine().status().state().equals("recovering");
    }

    private void note(Host laptop, Stamp transaction) {
        if (transaction.origin() != Ids.of(laptop.name())
                && !(laptop.isUp() && laptop.second().shows(transaction))) {
            gaps.add(new Gap(
                    transaction,
                    Optional.of(laptop.name()),
                    scene.network().neighbours(laptop.name()).first()));
        }
    }

    private static boolean givesBack(Network network, String peer) {
        return network.peers().containsKey(peer)
                && network.peer(peer).link() == null
                && network.neighbours(peer).size() == 1
                && network.mappings().stream()
                        .anyMatch(mapping -> mapping.source().equals(peer));
    }
}
