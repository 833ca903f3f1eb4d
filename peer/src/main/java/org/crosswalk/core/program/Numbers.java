package org.crosswalk.core.program;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Network;
import org.crosswalk.network.Peer;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Ids;
import org.crosswalk.value.Tau;
import org.jspecify.annotations.Nullable;

/** The numbers of all peers, tables and mappings that there have ever been. An edition only adds to them, so none shifts or is used again. */
public final class Numbers {

    /** Peers' numbers decide between equal clocks, and must do that as earlier releases did. */
    private static final Comparator<String> BY_OLD_ID =
            Comparator.comparingLong(name -> Integer.toUnsignedLong(Ids.of(name)));

    public enum Fate {
        IN_FORCE,
        KEPT,
        DROPPED
    }

    /** A mapping as it was last written, with the editions that added it and that last changed its text. */
    public record Numbered(Mapping mapping, Tau added, Tau changed, Fate fate) {}

    public final List<String> peers = new ArrayList<>();
    /** Both have null for a peer's bindings. */
    final List<Table> tables = new ArrayList<>();

    final List<Peer> peerOfTable = new ArrayList<>();
    public final List<Numbered> mappings = new ArrayList<>();

    private final Map<Object, Integer> numbers = new HashMap<>();
    private final Map<String, Fate> retired = new HashMap<>();
    private final Set<String> withoutAddress = new HashSet<>();
    /** For two peers, the last edition that changed a mapping between them. They are in the order in which they first met. */
    private final Map<List<String>, Tau> links = new LinkedHashMap<>();

    Numbers(Network network, @Nullable Numbers earlier) {
        Tau stamp = network.edition() == null ? Tau.NONE : network.edition().stamp();
        Fate ending = network.edition() != null && network.edition().keepsRows() ? Fate.KEPT : Fate.DROPPED;
        if (earlier != null) {
            peers.addAll(earlier.peers);
            tables.addAll(earlier.tables);
            peerOfTable.addAll(earlier.peerOfTable);
            mappings.addAll(earlier.mappings);
            numbers.putAll(earlier.numbers);
            retired.putAll(earlier.retired);
            withoutAddress.addAll(earlier.withoutAddress);
            links.putAll(earlier.links);
        }
        network.peers()
                .values()
                .forEach(peer -> peer.tables()
                        .values()
                        .forEach(table -> number(List.of(peer.name(), table.name()), table, peer)));
        for (String name : network.peers().keySet().stream().sorted(BY_OLD_ID).toList()) {
            if (numbers.putIfAbsent(name, peers.size()) == null) {
                peers.add(name);
                withoutAddress.addAll(network.peer(name).link() == null ? Set.of(name) : Set.of());
                number(List.of(name, ""), null, null);
            }
        }
        peers.stream()
                .filter(name -> !network.peers().containsKey(name))
                .forEach(name -> retired.putIfAbsent(name, ending));
        Set<Integer> inForce = new HashSet<>();
        network.mappings().forEach(mapping -> inForce.add(number(mapping, stamp)));
        for (int m = 0; m < mappings.size(); m++) {
            Numbered old = mappings.get(m);
            if (old.fate == Fate.IN_FORCE && !inForce.contains(m)) {
                mappings.set(m, new Numbered(old.mapping, old.added, old.changed, ending));
                noteChange(old.mapping, stamp);
            }
        }
    }

    private void number(Object name, @Nullable Table table, @Nullable Peer peer) {
        if (numbers.putIfAbsent(name, tables.size()) == null) {
            tables.add(null);
            peerOfTable.add(null);
        }
        tables.set(numbers.get(name), table);
        peerOfTable.set(numbers.get(name), peer);
    }

    /** A mapping keeps its number while it has its name, its peers and its head tables. So a new filter sends only the difference. */
    private int number(Mapping mapping, Tau stamp) {
        Object name = List.of(
                mapping.name(),
                mapping.source(),
                mapping.target(),
                mapping.head().stream().map(atom -> atom.table().name()).toList());
        if (!numbers.containsKey(name)) {
            numbers.put(name, mappings.size());
            mappings.add(null);
        }
        Numbered old = mappings.get(numbers.get(name));
        boolean isNew = old == null || old.fate != Fate.IN_FORCE;
        boolean isChanged = isNew || !text(old.mapping).equals(text(mapping));
        mappings.set(
                numbers.get(name),
                new Numbered(mapping, isNew ? stamp : old.added, isChanged ? stamp : old.changed, Fate.IN_FORCE));
        if (isChanged) {
            noteChange(mapping, stamp);
        }
        return numbers.get(name);
    }

    /** It stays the same when one of its tables gains a column. */
    private static Object text(Mapping mapping) {
        return List.of(mapping.conditions(), text(mapping.body()), text(mapping.head()));
    }

    private static Object text(List<Mapping.Atom> atoms) {
        return atoms.stream()
                .map(atom -> List.of(atom.table().name(), atom.terms()))
                .toList();
    }

    private void noteChange(Mapping mapping, Tau stamp) {
        if (!mapping.source().equals(mapping.target())) {
            links.put(List.of(mapping.source(), mapping.target()), stamp);
            links.put(List.of(mapping.target(), mapping.source()), stamp);
        }
    }

    /** All neighbours that a peer has ever had, each with the edition that both must have before they talk. */
    public Map<String, Tau> linksOf(String peer) {
        Map<String, Tau> found = new LinkedHashMap<>();
        links.forEach((ends, stamp) -> {
            if (ends.getFirst().equals(peer)) {
                found.put(ends.getLast(), stamp);
            }
        });
        return found;
    }

    public boolean isLaptop(String peer) {
        return withoutAddress.contains(peer) && linksOf(peer).size() == 1;
    }

    /** -1 for a name that there never was. */
    public int peer(String name) {
        return numbers.getOrDefault(name, -1);
    }

    /** A peer need not have the editions that do not concern it, so it can meet a number that it does not know. */
    public String name(int peer) {
        return peer < peers.size() ? peers.get(peer) : peer == Tau.EDITIONS ? "apply" : "peer_" + peer;
    }

    public Fate fate(int peer) {
        return retired.getOrDefault(name(peer), Fate.IN_FORCE);
    }

    int table(String peer, String table) {
        return requireNonNull(numbers.get(List.of(peer, table)));
    }
}
