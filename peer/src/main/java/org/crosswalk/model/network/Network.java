package org.crosswalk.model.network;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** A checked network: peers by name, and mappings in the order of their names, which are unique. */
public record Network(
        SortedMap<String, Peer> peers,
        List<Mapping> mappings,
        @Nullable Edition edition) {
    /** A first definition. */
    public Network(SortedMap<String, Peer> peers, List<Mapping> mappings) {
        this(peers, mappings, null);
    }

    public Network after(Network earlier, Tau stamp, boolean keepsRows) {
        return new Network(peers, mappings, new Edition(stamp, earlier, keepsRows));
    }

    /** The stamp of its edition, or none for a first definition. */
    public Tau since() {
        return edition == null ? Tau.NONE : edition.stamp();
    }

    /** All definitions up to this one, oldest first. */
    public List<Network> editions() {
        List<Network> all = new ArrayList<>(List.of(this));
        for (Edition each = edition; each != null; each = each.earlier().edition) {
            all.add(each.earlier());
        }
        return all.reversed();
    }

    /** With {@linkplain Table#stored stored} tables in all editions. So nothing that {@code ALTER TABLE} does moves or renames what a log has. */
    public Network stored() {
        return StoredNetwork.of(this);
    }

    /** Whether only addresses differ, so that the other needs no edition of its own. */
    public boolean meansTheSameAs(Network other) {
        return mappings.equals(other.mappings) && meanings().equals(other.meanings());
    }

    private List<List<Object>> meanings() {
        return peers.values().stream()
                .map(peer -> List.of(
                        peer.name(),
                        peer.link() == null,
                        List.copyOf(peer.tables().values()),
                        peer.trust()))
                .toList();
    }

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

    /** The other peers that share a mapping with this one, in either direction, or once did. */
    public SortedSet<String> neighbours(String name) {
        SortedSet<String> found = new TreeSet<>();
        for (Network each : editions()) {
            for (Mapping mapping : each.mappings) {
                if (mapping.source().equals(name)) {
                    found.add(mapping.target());
                } else if (mapping.target().equals(name)) {
                    found.add(mapping.source());
                }
            }
        }
        found.retainAll(peers.keySet());
        found.remove(name);
        return found;
    }
}
