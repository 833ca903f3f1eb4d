package org.crosswalk.plan;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Network;
import org.jspecify.annotations.Nullable;

/** Finds peers, tables and mappings by their {@link Ids}. */
public final class Catalogue {
    private final Network network;
    private final Map<Integer, String> peers = new HashMap<>();
    private final Map<Integer, Relation> relations = new LinkedHashMap<>();
    private final Map<Integer, Mapping> mappings = new HashMap<>();

    public Catalogue(Network network) {
        this.network = network;
        network.peers().forEach((name, peer) -> {
            register(peers, name, name);
            peer.tables().forEach((table, shape) -> register(relations, name + "." + table, new Relation(name, shape)));
        });
        network.mappings().forEach(mapping -> register(mappings, mapping.name(), mapping));
    }

    public Network network() {
        return network;
    }

    public String peer(int id) {
        return known(peers.get(id), "peer", id);
    }

    public Mapping mapping(int id) {
        return known(mappings.get(id), "mapping", id);
    }

    public Relation relation(int id) {
        return known(relations.get(id), "table", id);
    }

    public Relation relation(String peer, String table) {
        return relation(Ids.of(peer + "." + table));
    }

    public Collection<Relation> relations() {
        return relations.values();
    }

    public List<Relation> relationsOf(String peer) {
        return network.peer(peer).tables().keySet().stream()
                .map(table -> relation(peer, table))
                .toList();
    }

    private static <T> void register(Map<Integer, T> byId, String name, T thing) {
        if (byId.put(Ids.of(name), thing) != null) {
            throw new IllegalArgumentException("the name " + name + " has the same hash as another: please change it");
        }
    }

    private static <T> T known(@Nullable T thing, String what, int id) {
        if (thing == null) {
            throw new IllegalArgumentException("the network has no " + what + " with the id " + id);
        }
        return thing;
    }
}
