package org.crosswalk.lab.simulation;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.network.Network;
import org.crosswalk.network.Peer;
import org.crosswalk.network.Trust;

/** Definitions that differ only in distrusting a peer that does not exist, so that every checker holds across a change. */
final class Editions {
    private static final long BETWEEN_RESTARTS_MS = 1_500;

    private final Network first;
    private final Cluster cluster;
    private final Map<String, Integer> running = new HashMap<>();
    private int latest;

    Editions(Network first, Cluster cluster) {
        this.first = first;
        this.cluster = cluster;
    }

    /** Stops a peer and gives it the latest edition, which is a new one if it had that already. */
    void advance(Host host) {
        latest += isBehind(host) ? 0 : 1;
        running.put(host.name(), latest);
        TreeMap<String, Peer> peers = new TreeMap<>(first.peers());
        Peer peer = peers.firstEntry().getValue();
        Trust trust = peer.trust();
        Trust.Rules rules = new Trust.Rules(
                trust.general().rank(),
                Sets.union(trust.general().distrust(), Set.of("edition_" + latest)),
                trust.general().acceptDeletes());
        Trust changed = new Trust(rules, trust.tables(), trust.strictOrder());
        peers.put(peer.name(), new Peer(peer.name(), peer.api(), peer.link(), peer.tables(), changed));
        host.redefine(new Network(peers, first.mappings()));
    }

    /** Restarts those that are behind, one after the other. */
    void complete() {
        for (Host host : cluster.hosts()) {
            if (isBehind(host)) {
                advance(host);
                host.start();
                cluster.runFor(cluster.nowMs() % BETWEEN_RESTARTS_MS);
            }
        }
    }

    private boolean isBehind(Host host) {
        return running.getOrDefault(host.name(), 0) < latest;
    }
}
