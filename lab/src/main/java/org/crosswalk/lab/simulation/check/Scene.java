package org.crosswalk.lab.simulation.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.network.Network;

/** What checkers may look at: the network, its peers, and the transactions that were sent. */
public final class Scene {
    /** More than any case has. */
    private static final int ALL = 10_000;

    private final Network network;
    private final Cluster cluster;
    private final List<Attempt> attempts = new ArrayList<>();
    private final Map<String, Long> tally = new TreeMap<>();

    public Scene(Network network, Cluster cluster) {
        this.network = network;
        this.cluster = cluster;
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

    public Cluster cluster() {
        return cluster;
    }

    /** The peers that are not retired. */
    public List<Host> hosts() {
        return cluster.hosts().stream().filter(host -> !host.isRetired()).toList();
    }

    /** What the run got to test, for telling a strong run from an idle one. */
    public Map<String, Long> tally() {
        return tally;
    }

    public void count(String what, long more) {
        tally.merge(what, more, Long::sum);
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
