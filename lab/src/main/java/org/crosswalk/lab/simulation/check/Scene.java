package org.crosswalk.lab.simulation.check;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.engine.Engine;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.lab.reference.Absence;
import org.crosswalk.lab.reference.Meaning;
import org.crosswalk.lab.reference.Reference;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.network.Network;
import org.crosswalk.protocol.Hold;

/** What checkers may look at: the network, the transactions that were sent, and what the reference makes of logs. */
public final class Scene {
    /** More than any case has. */
    private static final int ALL = 10_000;

    private static final long MOST_TRIES = 50_000_000;

    private final Network network;
    private final Cluster cluster;
    private final Reference reference;
    private final List<Attempt> attempts = new ArrayList<>();
    private final Map<String, Long> tally = new HashMap<>();

    public Scene(Network network, Cluster cluster) {
        this.network = network;
        this.cluster = cluster;
        reference = new Reference(network, cluster.networkKey(), MOST_TRIES);
    }

    /** In the order of their sending. */
    public List<Attempt> attempts() {
        return attempts;
    }

    public static List<Hold> holds(Engine engine) {
        return engine.held(null, ALL);
    }

    public Network network() {
        return network;
    }

    /** What the checkers got to judge. */
    public Map<String, Long> tally() {
        return tally;
    }

    void count(String what) {
        tally.merge(what, 1L, Long::sum);
    }

    Cluster cluster() {
        return cluster;
    }

    List<Transaction> log(String peer) {
        return cluster.host(peer).second().log(0, ALL);
    }

    List<Transaction> logs() {
        return network.peers().keySet().stream()
                .flatMap(peer -> log(peer).stream())
                .toList();
    }

    String id(Transaction transaction) {
        return reference.id(transaction.stamp());
    }

    String id(Stamp transaction) {
        return reference.id(transaction);
    }

    Meaning meaning(Collection<Transaction> transactions, String peer) {
        return reference.at(peer, transactions);
    }

    Meaning meaning(Collection<Transaction> transactions, String peer, Absence absence) {
        return reference.at(peer, transactions, absence);
    }

    /** Whether the marks that an origin makes on one side are copied to a peer, by peers that all trust it. */
    boolean reaches(String origin, String side, String peer) {
        Set<String> reached = new HashSet<>(Set.of(origin));
        for (int round = 0; round < network.peers().size(); round++) {
            network.mappings().stream()
                    .filter(mapping -> mapping.head().getFirst().table().name().equals(side))
                    .filter(mapping -> reached.contains(mapping.source()))
                    .filter(mapping -> !network.peer(mapping.target()).trust().distrusts(side, origin))
                    .forEach(mapping -> reached.add(mapping.target()));
        }
        return reached.contains(peer);
    }
}
