package org.crosswalk.plan;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.Traverser;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.crosswalk.network.FirstDefaults;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Network;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** Finds peers, tables and mappings by their {@link Ids}. Rows outlive a definition, so they may name peers and mappings that are gone. */
public final class Catalogue {
    private static final String UNKNOWN = "(gone)";
    private static final Mapping UNKNOWN_MAPPING = former(UNKNOWN, UNKNOWN, UNKNOWN);

    private final Network network;
    private volatile FirstDefaults firstDefaults;
    private final Map<Integer, String> peers = new HashMap<>();
    private final Map<Integer, Relation> relations = new LinkedHashMap<>();
    private final HashBasedTable<String, String, Relation> byName = HashBasedTable.create();
    private final Map<Integer, Mapping> mappings = new HashMap<>();
    private final Map<Integer, String> formerPeers = new HashMap<>();
    private final Map<Integer, Mapping> formerMappings = new HashMap<>();

    private final Supplier<Drafts> drafts = Suppliers.memoize(() -> new Drafts(this));
    private final Supplier<Map<Relation, Spill>> spills = Suppliers.memoize(() -> Spill.of(this));
    private final Supplier<Subjects> subjects = Suppliers.memoize(() -> new Subjects(this));
    private final Supplier<Set<CellFlows.Cell>> keepingTraces =
            Suppliers.memoize(() -> new CellFlows(this).keepingTraces());

    public Catalogue(Network network) {
        this(network, FirstDefaults.NONE);
    }

    public Catalogue(Network network, FirstDefaults firstDefaults) {
        this.firstDefaults = firstDefaults;
        this.network = network;
        network.peers().forEach((name, peer) -> {
            register(peers, Ids.of(name), name, name);
            peer.tables()
                    .forEach((table, shape) -> register(
                            relations, Ids.of(name + "." + table), name + "." + table, new Relation(name, shape)));
        });
        relations.values().forEach(each -> byName.put(each.peer(), each.table().name(), each));
        network.mappings().forEach(mapping -> register(mappings, Ids.of(mapping), mapping.name(), mapping));
    }

    public Network network() {
        return network;
    }

    public FirstDefaults firstDefaults() {
        return firstDefaults;
    }

    /** Those that the peer has given its rows count for more than those of its folder, which may have seen other definitions. */
    public void prefer(FirstDefaults given) {
        firstDefaults = firstDefaults.with(given);
    }

    /** What a column has in the own rows that were inserted before it was added. */
    public Value firstDefault(Relation table, int column) {
        return firstDefaults.of(table.peer(), table.table(), column);
    }

    public Subjects subjects() {
        return subjects.get();
    }

    /** Null for a table that is not routed by subject. */
    public @Nullable Spill spillOf(Relation table) {
        return spills.get().get(table);
    }

    /** Whether a fact in this cell may change any table although it ends in the transaction that brings it. */
    public boolean keepsTraces(Relation table, int column) {
        return keepingTraces.get().contains(new CellFlows.Cell(table, column));
    }

    /** The columns outside a table's key whose values name the ids in it, and say who its rows are. */
    public List<Integer> namingColumns(Relation table) {
        return drafts().identities.namingColumns(table);
    }

    Drafts drafts() {
        return drafts.get();
    }

    /** Notes the names of a mapping that an earlier definition had. */
    public void remember(String mapping, String source, String target) {
        Mapping former = former(mapping, source, target);
        formerMappings.put(Ids.of(former), former);
        List.of(source, target).forEach(peer -> formerPeers.put(Ids.of(peer), peer));
    }

    public boolean hasPeer(int id) {
        return peers.containsKey(id);
    }

    public boolean hasMapping(int id) {
        return mappings.containsKey(id);
    }

    public boolean hasRelation(int id) {
        return relations.containsKey(id);
    }

    public String peer(int id) {
        String name = peers.get(id);
        return name != null ? name : formerPeers.getOrDefault(id, UNKNOWN);
    }

    /** Whether mappings can bring a column's values back into it. */
    public boolean isOnCycle(Relation table, int column) {
        return drafts().inputFlows.isOnCycle(new Flows.Column(table, column));
    }

    /** One that is gone has nothing but names. */
    public Mapping mapping(int id) {
        Mapping mapping = mappings.get(id);
        return mapping != null ? mapping : formerMappings.getOrDefault(id, UNKNOWN_MAPPING);
    }

    public Relation relation(int id) {
        Relation relation = relations.get(id);
        if (relation == null) {
            throw new IllegalArgumentException("the network has no table with the id " + id);
        }
        return relation;
    }

    public Relation relation(String peer, String table) {
        Relation relation = byName.get(peer, table);
        return relation != null ? relation : relation(Ids.of(peer + "." + table));
    }

    public Collection<Relation> relations() {
        return relations.values();
    }

    public List<Relation> relationsOf(String peer) {
        return network.peer(peer).tables().keySet().stream()
                .map(table -> relation(peer, table))
                .toList();
    }

    /** The ids of the peers that a chain of links joins with this one, which is among them. */
    public Set<Integer> connectedWith(String peer) {
        SetMultimap<Integer, Integer> links = HashMultimap.create();
        for (Mapping mapping : network.mappings()) {
            links.put(Ids.of(mapping.source()), Ids.of(mapping.target()));
            links.put(Ids.of(mapping.target()), Ids.of(mapping.source()));
        }
        return ImmutableSet.copyOf(Traverser.<Integer>forGraph(links::get).breadthFirst(Ids.of(peer)));
    }

    /** A peer's tables, each after those that it refers to. */
    public List<Relation> parentsFirst(String peer) {
        return ImmutableList.copyOf(Traverser.<Relation>forGraph(
                        table -> Lists.transform(table.table().foreignKeys(), key -> relation(peer, key.parent())))
                .depthFirstPostOrder(relationsOf(peer)));
    }

    private static <T> void register(Map<Integer, T> byId, int id, String name, T thing) {
        if (byId.put(id, thing) != null) {
            throw new IllegalArgumentException("the name " + name + " has the same hash as another: please change it");
        }
    }

    private static Mapping former(String name, String source, String target) {
        return new Mapping(name, source, target, List.of(), List.of(), List.of(), List.of());
    }
}
