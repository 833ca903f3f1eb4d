package org.crosswalk.model.network;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** Restates a network for its stored tables. */
final class StoredNetwork {
    private StoredNetwork() {}

    static Peer peer(Peer peer) {
        SequencedMap<String, Table> tables = new LinkedHashMap<>();
        Map<String, Trust.Rules> rules = new HashMap<>();
        Map<String, List<Right>> may = peer.trust().may();
        Map<String, List<Right>> rights = new HashMap<>();
        for (Table table : peer.tables().values()) {
            if (may != null && may.get(table.name()) instanceof List<Right> named) {
                rights.put(
                        table.stored().name(),
                        named.stream().map(right -> right.stored(table)).toList());
            }
            tables.put(table.stored().name(), table.stored());
            if (peer.trust().tables().get(table.name()) instanceof Trust.Rules own) {
                rules.put(table.stored().name(), own);
            }
        }
        return new Peer(
                peer.name(),
                peer.api(),
                peer.link(),
                tables,
                new Trust(peer.trust().general(), rules, peer.trust().strictOrder(), may == null ? null : rights));
    }

    static Mapping mapping(Mapping of) {
        return new Mapping(
                of.name(),
                of.source(),
                of.target(),
                of.variables(),
                of.body().stream().map(StoredNetwork::atom).toList(),
                of.conditions(),
                of.head().stream().map(StoredNetwork::atom).toList());
    }

    private static Mapping.Atom atom(Mapping.Atom atom) {
        return new Mapping.Atom(
                atom.table().stored(),
                atom.terms().stream()
                        .map(term -> new Mapping.Term(atom.table().storedPosition(term.column()), term.value()))
                        .toList());
    }
}
