package org.crosswalk.lab.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.simulation.script.Mark;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.network.Trust;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Value;

/** Definitions that differ and mean the same, so that every checker holds across a change. */
final class Editions {
    private static final long BETWEEN_RESTARTS_MS = 1_500;

    private static final Expression TRUE = new Expression.Literal(new Value.Bool(true));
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
    void complete() {
        for (Host host : cluster.hosts()) {
            if (isBehind(host)) {

                advance(host);
                host.start();
                cluster.runFor(cluster.nowMs() % BETWEEN_RESTARTS_MS);
            }
        }
    }

    /**
     * Each gives another peer a constraint that always holds and a rank for a bystander, and every third retires the bystander. Some
     * mappings get a condition that always holds, and some of those for marks another name.
     */
    private Network edition(int number) {
        TreeMap<String, Peer> peers = new TreeMap<>(first.peers());
        Peer peer = List.copyOf(peers.values()).get(number % peers.size());
        String bystander = "edition_" + (number + 1) / 3;
        SequencedMap<String, Table> tables = new LinkedHashMap<>(peer.tables());
        tables.replaceAll((_, table) -> withCheck(table));
        peers.put(
                peer.name(), new Peer(peer.name(), peer.api(), peer.link(), tables, withRank(peer.trust(), bystander)));
        peers.put(bystander, new Peer(bystander, peer.api(), null, new LinkedHashMap<>(), NO_TRUST));
        SplittableRandom random = new SplittableRandom(number);
        return new Network(
                peers,
                first.mappings().stream()
                        .map(mapping -> reworded(mapping, random.nextInt(3)))
                        .toList());
    }

    /** Any other mapping names its placeholders after itself. */
    private static Mapping reworded(Mapping mapping, int way) {
        boolean isRenamed = way == 1
                && Mark.SIDES.contains(mapping.head().getFirst().table().name());
        List<Expression> conditions = new ArrayList<>(mapping.conditions());
        conditions.addAll(way == 2 ? List.of(TRUE) : List.of());
        return new Mapping(
                mapping.name() + (isRenamed ? "_renamed" : ""),
                mapping.source(),
                mapping.target(),
                mapping.variables(),
                mapping.body(),
                conditions,
                mapping.head());
    }

    private static Trust withRank(Trust trust, String origin) {
        Trust.Rules rules = trust.general();
        Map<String, Integer> ranks = new TreeMap<>(rules.rank());
        ranks.put(origin, 1);
        return new Trust(
                new Trust.Rules(ranks, rules.distrust(), rules.acceptDeletes()), trust.tables(), trust.strictOrder());
    }

    private static Table withCheck(Table table) {
        List<Table.Check> checks = new ArrayList<>(table.checks());
        checks.add(new Table.Check(TRUE, "TRUE"));
        return new Table(
                table.name(),
                table.columns(),
                table.key(),
                table.uniques(),
                table.foreignKeys(),
                checks,
                table.indexes(),
                table.generators());
    }

    private boolean isBehind(Host host) {
        return running.getOrDefault(host.name(), 0) < latest;
    }
}
