package org.crosswalk.core.program;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.crosswalk.core.upgrade.names.OldIds;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The numbers of all peers, tables and mappings that there have ever been. An edition only adds to them, so none shifts or is used
 * again. They are in logs and frames, so the order in which they are given out is part of the formats.
 */
public final class Numbers {
    /** Peers' numbers decide between equal clocks, and must do that as earlier releases did. */
    private static final Comparator<String> BY_OLD_ID =
            Comparator.comparingLong(name -> Integer.toUnsignedLong(OldIds.ofPeer(name)));

    /** The name of the table in which a peer has its bindings. */
    private static final String BINDINGS = "";

    private record TableName(String peer, String table) {}

    private final List<String> peers = new ArrayList<>();
    private final Map<String, Integer> peerNumbers = new HashMap<>();
    private final NavigableMap<String, Peer> definitions = new TreeMap<>();

    private final Map<String, Fate> retired = new HashMap<>();
    private final Set<String> withoutAddress = new HashSet<>();
    private final List<TableName> tables = new ArrayList<>();
    private final Map<TableName, Integer> tableNumbers = new HashMap<>();
    /** By table, each column as it came. */
    private final Map<Integer, List<Table.Column>> firstColumns = new HashMap<>();
    /** For each peer its neighbours in the order in which it met them, with the last edition that changed what can pass between the two. */
    private final Map<String, Map<String, Tau>> links = new HashMap<>();

    private final Feeders feeders = new Feeders();
    private final Network first;
    private final Map<Integer, Table> asFirstNamed = new HashMap<>();
    private final List<Version> versions;
    private final List<Mapping> mappings = new ArrayList<>();

    Numbers(Network network) {
        first = network.editions().getFirst();
        Versions history = new Versions();
        for (Network edition : network.editions()) {
            int known = peers.size();
            numberPeersAndTables(edition);
            for (Versions.Ends ends : history.follow(edition)) {
                noteLink(ends, edition.since());
                feeders.connect(peer(ends.source()), peer(ends.target()), known)
                        .forEach(relay -> noteLinksFrom(relay, edition.since()));
            }
        }
        versions = history.all((peer, table) -> requireNonNull(table(table(peer, table))));
        for (Version version : versions) {
            if (version.number() < mappings.size()) {
                mappings.removeLast();
            }
            mappings.add(version.mapping());
        }
    }

    private void numberPeersAndTables(Network edition) {
        definitions.putAll(edition.peers());
        edition.peers().forEach((name, peer) -> peer.tables().values().forEach(table -> noteTable(name, table)));
        for (String name : edition.peers().keySet().stream().sorted(BY_OLD_ID).toList()) {
            if (peerNumbers.putIfAbsent(name, peers.size()) == null) {
                peers.add(name);
                numberTable(name, BINDINGS);
                if (edition.peer(name).link() == null) {
                    withoutAddress.add(name);
                }
            }
        }
        Fate ending = edition.edition() != null && edition.edition().keepsRows() ? Fate.KEPT : Fate.DROPPED;
        retired.keySet().removeAll(edition.peers().keySet());
        peers.stream()
                .filter(name -> !edition.peers().containsKey(name))
                .forEach(name -> retired.putIfAbsent(name, ending));
    }

    private void noteTable(String peer, Table table) {
        numberTable(peer, table.name());
        int number = table(peer, table.name());
        List<Table.Column> known = firstColumns.computeIfAbsent(number, _ -> new ArrayList<>());
        known.addAll(table.columns().stream().skip(known.size()).toList());
        asFirstNamed.put(number, known.equals(table.columns()) ? table : table.withColumns(known));
    }

    private void numberTable(String peer, String table) {
        TableName name = new TableName(peer, table);
        if (tableNumbers.putIfAbsent(name, tables.size()) == null) {
            tables.add(name);
        }
    }

    private void noteLink(Versions.Ends ends, Tau stamp) {
        if (!ends.source().equals(ends.target())) {
            links.computeIfAbsent(ends.source(), _ -> new LinkedHashMap<>()).put(ends.target(), stamp);
            links.computeIfAbsent(ends.target(), _ -> new LinkedHashMap<>()).put(ends.source(), stamp);
        }
    }

    /** Its receivers would take the rows of an origin that they know, and that has not fed it so far, for a forgery. */
    private void noteLinksFrom(int relay, Tau stamp) {
        feeders.receiversOf(relay).stream()
                .map(this::name)
                .filter(receiver -> !withoutAddress.contains(receiver) && !isLaptop(name(relay)))
                .forEach(receiver -> noteLink(new Versions.Ends(name(relay), receiver), stamp));
    }

    /**
     * Whether a neighbour may send in an origin's name: mappings have led from that origin to it, or an edition that the receiver lacks
     * has added the origin. A peer without an address believes its neighbours, and so needs no edition on this account.
     */
    public boolean mayRelay(int sender, int origin, int receiver) {
        return origin >= peers.size() || feeders.feeds(origin, sender) || withoutAddress.contains(name(receiver));
    }

    /** By number. */
    public List<String> peers() {
        return Collections.unmodifiableList(peers);
    }

    /** Each peer as it last was, retired ones too. */
    public NavigableMap<String, Peer> definitions() {
        return Collections.unmodifiableNavigableMap(definitions);
    }

    /** -1 for a name that there never was. */
    public int peer(String name) {
        return peerNumbers.getOrDefault(name, -1);
    }

    /** A peer need not have the editions that do not concern it, so it can meet a number that it does not know. */
    public String name(int peer) {
        return peer < peers.size() ? peers.get(peer) : peer == Tau.EDITIONS ? "apply" : "peer_" + peer;
    }

    public Fate fate(int peer) {
        return retired.getOrDefault(name(peer), Fate.IN_FORCE);
    }

    /** All neighbours that a peer has ever had, each with the edition that both must have before they talk. */
    public Map<String, Tau> linksOf(String peer) {
        return Collections.unmodifiableMap(links.getOrDefault(peer, Map.of()));
    }

    public boolean isLaptop(String peer) {
        return withoutAddress.contains(peer) && linksOf(peer).size() == 1;
    }

    /** Whether the one peer is a laptop, and the other its only neighbour. */
    boolean isLaptopOf(String laptop, String campus) {
        return isLaptop(laptop) && linksOf(laptop).containsKey(campus);
    }

    /** Each text that a mapping has had: by number, and then oldest first. */
    public List<Version> versions() {
        return versions;
    }

    /** By number, each as it was last written, also those that have ended. */
    public List<Mapping> mappings() {
        return Collections.unmodifiableList(mappings);
    }

    Optional<Version> first(int number) {
        return number < first.mappings().size()
                ? Optional.of(
                        new Version(number, first.mappings().get(number), Tau.NONE, Tau.NONE, Tau.NEVER, Fate.IN_FORCE))
                : Optional.empty();
    }

    /** Whether any edition has dropped or narrowed a mapping. */
    public boolean hasDrops() {
        return versions.stream().anyMatch(version -> version.fate() == Fate.DROPPED);
    }

    int tableCount() {
        return tables.size();
    }

    int table(String peer, String table) {
        return requireNonNull(tableNumbers.get(new TableName(peer, table)));
    }

    int bindingsOf(String peer) {
        return table(peer, BINDINGS);
    }

    /** As it last was. Null for a peer's bindings. */
    @Nullable
    Table table(int number) {
        return peerOfTable(number).tables().get(tables.get(number).table);
    }

    /** For each column of a table the default that it came with. Empty for a peer's bindings. */
    public List<Value> firstDefaults(int table) {
        return firstColumns.getOrDefault(table, List.of()).stream()
                .map(Table.Column::defaultValue)
                .toList();
    }

    /** With each column as it came. Placeholders are named after those, so that renaming one renames none. */
    public Table withFirstColumns(int table) {
        return requireNonNull(asFirstNamed.get(table));
    }

    Peer peerOfTable(int number) {
        return requireNonNull(definitions.get(tables.get(number).peer));
    }

    /** Two lines of editions have the same only if they number all alike, and end in the same meaning. */
    public long fingerprint() {
        Fingerprint all = new Fingerprint();
        tables.forEach(name -> all.add(name.peer + "." + name.table));
        definitions.values().forEach(all::add);
        mappings.forEach(all::add);
        return all.hash();
    }

    /** The same for the first definition, which has no stamp to be known by. */
    public long firstFingerprint() {
        Fingerprint all = new Fingerprint();
        first.peers().values().forEach(all::add);
        first.mappings().forEach(all::add);
        return all.hash();
    }
}
