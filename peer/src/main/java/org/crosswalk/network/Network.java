package org.crosswalk.network;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;

/** A checked network: peers by name, and mappings in the order of their names, which are unique. */
public record Network(SortedMap<String, Peer> peers, List<Mapping> mappings) {
    public Peer peer(String name) {
        Peer peer = peers.get(name);
        if (peer == null) {
            throw new IllegalArgumentException("the network has no peer " + name);
        }
        return peer;
    }

    /** Whether a mapping names the column in a head. Only its source can then tell what old rows have there. */
    public boolean writes(String peer, Table table, int column) {
        return mappings.stream()
                .filter(mapping -> mapping.target().equals(peer))
                .flatMap(mapping -> mapping.head().stream())
                .filter(atom -> atom.table().name().equals(table.name()))
                .flatMap(atom -> atom.terms().stream())
                .anyMatch(term -> term.column() == column);
    }

    /** Whether mappings lead from a table to another peer, and from there back to this one. */
    public boolean leadsBack(String peer, Table table) {
        record Place(String peer, String table) {}
        Multimap<Place, Place> feeds = HashMultimap.create();
        for (Mapping mapping : mappings) {
            mapping.body()
                    .forEach(from -> mapping.head()
                            .forEach(to -> feeds.put(
                                    new Place(mapping.source(), from.table().name()),
                                    new Place(mapping.target(), to.table().name()))));
        }
        return Streams.stream(Traverser.<Place>forGraph(feeds::get).breadthFirst(new Place(peer, table.name())))
                .filter(place -> !place.peer().equals(peer))
                .anyMatch(place ->
                        feeds.get(place).stream().anyMatch(next -> next.peer().equals(peer)));
    }

    /** The other peers that share a mapping with this one, in either direction. */
    public SortedSet<String> neighbours(String name) {
        SortedSet<String> found = new TreeSet<>();
        for (Mapping mapping : mappings) {
            if (mapping.source().equals(name)) {
                found.add(mapping.target());
            } else if (mapping.target().equals(name)) {
                found.add(mapping.source());
            }
        }
        found.remove(name);
        return found;
    }
}
