package org.crosswalk.host.process;

import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.definition.DefinitionChange;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.network.Edition;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;

/** The retirements that the core cannot follow. */
public final class Retirements {
    private Retirements() {}

    /** Fails with a message for the user if the next definition cannot follow the one in force, which has its editions. */
    static void requireSafe(Network inForce, Network next) {
        Network following = next.after(inForce, inForce.since().next(), false);
        for (String retired :
                Sets.difference(inForce.peers().keySet(), next.peers().keySet())) {
            requireConnected(retired, inForce, following);
        }
        for (String added :
                Sets.difference(next.peers().keySet(), inForce.peers().keySet())) {
            if (wereRowsKept(added, inForce)) {
                throw new IllegalArgumentException(
                        "nothing was changed, since the rows of an earlier peer named %s were kept; choose another name"
                                .formatted(added));
            }
        }
    }

    /** A change begins a recovery anew, and a peer that is retired by it does not send its rows again. */
    public static void requireNoneIsBeingRecoveredFrom(Path folder, DefinitionChange change) {
        Set<List<String>> asked = new HashSet<>();
        for (Mapping mapping : change.before().mappings()) {
            if (!change.after().peers().containsKey(mapping.source())
                    && change.after().peers().containsKey(mapping.target())
                    && asked.add(List.of(mapping.source(), mapping.target()))
                    && recoversWithRowsOf(
                            mapping.source(), folder, change.before().peer(mapping.target()))) {
                throw new IllegalArgumentException(
                        "nothing was changed, since %1$s is recovering, and would lose the rows that %2$s has given back. Retire %2$s once %1$s is ready"
                                .formatted(mapping.target(), mapping.source()));
            }
        }
    }

    /** Only what has arrived can be kept. A peer that does not answer may never do so again, and so is not waited for. */
    public static void requireAllHasArrived(Path folder, DefinitionChange change) {
        for (String retired : change.peers().removed()) {
            for (Status.Link link : linksOf(folder, change.before().peer(retired))) {
                if (link.backlog() > 0 && change.staying().contains(link.peer())) {
                    throw new IllegalArgumentException(
                            ("nothing was changed, since %1$s has edits that %2$s has not got, and those would be lost."
                                            + " Let the two connect, and apply again. To go without those edits, stop %1$s first")
                                    .formatted(retired, link.peer()));
                }
            }
        }
    }

    private static List<Status.Link> linksOf(Path folder, Peer peer) {
        try {
            return PeerClient.reach(folder, peer).status().links();
        } catch (IOException _) {
            return List.of();
        }
    }

    private static boolean recoversWithRowsOf(String source, Path folder, Peer peer) {
        try {
            Status status = PeerClient.reach(folder, peer).status();
            return status.state().equals("recovering") && !status.waitingFor().contains(source);
        } catch (IOException _) {
            return false;
        }
    }

    /** Its neighbours have then logged those rows as their own, and could not tell them from what it sends anew. */
    private static boolean wereRowsKept(String retired, Network network) {
        return network.editions().stream()
                .anyMatch(after -> after.edition() instanceof Edition edition
                        && edition.keepsRows()
                        && edition.earlier().peers().containsKey(retired)
                        && !after.peers().containsKey(retired));
    }

    /** A peer shows a transaction only once its origin has said that it is whole, and that word travels by links. */
    private static void requireConnected(String retired, Network before, Network after) {
        SortedSet<String> staying = new TreeSet<>(
                Sets.intersection(reached(before, retired), after.peers().keySet()));
        if (staying.isEmpty()) {
            return;
        }
        List<String> cutOff = List.copyOf(Sets.difference(staying, reached(after, staying.first())));
        if (!cutOff.isEmpty()) {
            throw new IllegalArgumentException(
                    ("nothing was changed, since retiring %s would cut %s off from %s, and what is on its way between them"
                                    + " would be held for good. Retire those behind it too, or keep the two sides connected"
                                    + " by a mapping, which need select nothing")
                            .formatted(retired, cutOff.getFirst(), staying.first()));
        }
    }

    private static Set<String> reached(Network network, String from) {
        Set<String> reached = new HashSet<>();
        Traverser.<String>forGraph(network::neighbours).breadthFirst(from).forEach(reached::add);
        return reached;
    }
}
