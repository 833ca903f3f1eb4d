package org.crosswalk.lab.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.network.Network;
import org.crosswalk.network.Peer;
import org.crosswalk.network.Table;
import org.crosswalk.network.Trust;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Value;

/** Definitions that differ and mean the same, so that every checker holds across a change. */
final class Editions {
    private static final long BETWEEN_RESTARTS_MS = 1_500;
    private static final long PATIENCE_MS = 120_000;
    private static final Trust NO_TRUST = new Trust(Trust.Rules.NONE, Map.of(), Set.of());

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
        host.redefine(edition(latest));
    }

    /** Restarts those that are behind, one after the other. */
    void complete(Predicate<Host> isReady) {
        for (Host host : cluster.hosts()) {
            if (isBehind(host)) {
                cluster.runUntil(() -> isReady.test(host), PATIENCE_MS);
                advance(host);
                host.start();
                cluster.runFor(cluster.nowMs() % BETWEEN_RESTARTS_MS);
            }
        }
    }

    /** Each gives another peer a rule that always holds, so that it works out its rows again. Every third retires a peer, so that all do. */
    private Network edition(int number) {
        TreeMap<String, Peer> peers = new TreeMap<>(first.peers());
        Peer peer = List.copyOf(peers.values()).get(number % peers.size());
        SequencedMap<String, Table> tables = new LinkedHashMap<>(peer.tables());
        tables.replaceAll((_, table) -> withCheck(table));
        peers.put(peer.name(), new Peer(peer.name(), peer.api(), peer.link(), tables, peer.trust()));
        String bystander = "edition_" + (number + 1) / 3;
        peers.put(bystander, new Peer(bystander, peer.api(), null, new LinkedHashMap<>(), NO_TRUST));
        return new Network(peers, first.mappings());
    }

    private static Table withCheck(Table table) {
        List<Table.Check> checks = new ArrayList<>(table.checks());
        checks.add(new Table.Check(new Expression.Literal(new Value.Bool(true)), "TRUE"));
        return new Table(
                table.name(),
                table.columns(),
                table.key(),
                table.uniques(),
                table.foreignKeys(),
                checks,
                table.indexes());
    }

    private boolean isBehind(Host host) {
        return running.getOrDefault(host.name(), 0) < latest;
    }
}
