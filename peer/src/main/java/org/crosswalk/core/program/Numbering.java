package org.crosswalk.core.program;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.crosswalk.core.oldnames.OldIds;
import org.crosswalk.model.network.EditionLine;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;

/** Gives out the {@link Numbers}, edition by edition. They are in logs and frames, so the order in which it does is part of the formats. */
final class Numbering {
    /** Peers' numbers decide between equal clocks, and must do that as earlier releases did. */
    private static final Comparator<String> BY_OLD_ID =
            Comparator.comparingLong(name -> Integer.toUnsignedLong(OldIds.ofPeer(name)));

    private record TableName(String peer, String table) {}

    private final List<String> peers = new ArrayList<>();
    private final Map<String, Integer> peerNumbers = new HashMap<>();
    /** Each peer as it last was, retired ones too. */
    private final SortedMap<String, Peer> definitions = new TreeMap<>();

    private final Map<String, Fate> retired = new HashMap<>();
    private final BitSet withoutAddress = new BitSet();
    private final List<TableName> tables = new ArrayList<>();
    private final Map<String, Map<String, Integer>> tableNumbers = new HashMap<>();
    /** By table, with each column as it came. */
    private final Map<Integer, Table> asFirstNamed = new HashMap<>();

    private final Map<String, Map<String, Tau>> links = new HashMap<>();
    private final Feeders feeders = new Feeders();
    private final Versions history = new Versions();
    private final List<Long> pasts = new ArrayList<>();

    private Numbering() {}

    static Numbers of(List<EditionLine.Change> editions) {
        Numbering numbering = new Numbering();
        editions.forEach(numbering::follow);
        return numbering.numbers(editions.getFirst());
    }

    private void follow(EditionLine.Change edition) {
        int known = peers.size();
        numberPeersAndTables(edition);
        List<Versions.Ends> changed = history.follow(edition);
        if (known == 0) {
            Multimap<Integer, Integer> first = LinkedHashMultimap.create();
            changed.forEach(ends -> first.put(peer(ends.source()), peer(ends.target())));
            feeders.begin(peers.size(), first);
        }
        for (Versions.Ends ends : changed) {
            noteLink(ends, edition.stamp());
            feeders.connect(peer(ends.source()), peer(ends.target()), known)
                    .forEach(relay -> noteLinksFrom(relay, edition.stamp()));
        }
        notePast(edition);
    }

    private void numberPeersAndTables(EditionLine.Change edition) {
        edition.goingPeers().forEach(peer -> retired.put(peer.name(), edition.keepsRows() ? Fate.KEPT : Fate.DROPPED));
        for (Peer peer : edition.comingPeers()) {
            retired.remove(peer.name());
            definitions.put(peer.name(), peer);
            peer.tables().values().forEach(table -> noteTable(peer.name(), table));
        }
        for (Peer peer : edition.comingPeers().stream()
                .sorted(Comparator.comparing(Peer::name, BY_OLD_ID))
                .toList()) {
            if (peerNumbers.putIfAbsent(peer.name(), peers.size()) == null) {
                withoutAddress.set(peers.size(), peer.link() == null);
                peers.add(peer.name());
                numberTable(peer.name(), Numbers.BINDINGS);
            }
        }
    }

    private void noteTable(String peer, Table table) {
        asFirstNamed.merge(numberTable(peer, table.name()), table, (earlier, _) -> {
            List<Table.Column> known = new ArrayList<>(earlier.columns());
            known.addAll(table.columns().stream().skip(known.size()).toList());
            return known.equals(table.columns()) ? table : table.withColumns(known);
        });
    }

    private int numberTable(String peer, String table) {
        return tablesOf(peer).computeIfAbsent(table, _ -> {
            tables.add(new TableName(peer, table));
            return tables.size() - 1;
        });
    }

    private void noteLink(Versions.Ends ends, Tau stamp) {
        if (!ends.source().equals(ends.target())) {
            linksOf(ends.source()).put(ends.target(), stamp);
            linksOf(ends.target()).put(ends.source(), stamp);
        }
    }

    /** Its receivers would take the rows of an origin that they know, and that has not fed it so far, for a forgery. */
    private void noteLinksFrom(int relay, Tau stamp) {
        feeders.receiversOf(relay).stream()
                .filter(receiver -> !withoutAddress.get(receiver) && !isLaptop(relay))
                .forEach(receiver -> noteLink(new Versions.Ends(peers.get(relay), peers.get(receiver)), stamp));
    }

    private void notePast(EditionLine.Change edition) {
        Fingerprint all = new Fingerprint();
        all.add(Iterables.getLast(pasts, 0L) + " " + edition.stamp().clock() + " " + edition.keepsRows());
        edition.goingPeers().forEach(peer -> all.add(peer.name()));
        for (Peer peer : edition.comingPeers()) {
            all.add(peer);
            all.add(peer.tables().keySet() + " " + (peer.link() == null));
        }
        edition.goingMappings().forEach(mapping -> all.add(mapping.name()));
        edition.comingMappings().forEach(all::add);
        pasts.add(all.hash());
    }

    private int peer(String name) {
        return requireNonNull(peerNumbers.get(name));
    }

    private boolean isLaptop(int peer) {
        return withoutAddress.get(peer) && linksOf(peers.get(peer)).size() == 1;
    }

    private Map<String, Tau> linksOf(String peer) {
        return links.computeIfAbsent(peer, _ -> new LinkedHashMap<>());
    }

    private Map<String, Integer> tablesOf(String peer) {
        return tableNumbers.computeIfAbsent(peer, _ -> new HashMap<>());
    }

    private Numbers numbers(EditionLine.Change first) {
        List<List<Version>> texts = history.all((peer, table) ->
                requireNonNull(requireNonNull(definitions.get(peer)).tables().get(table)));
        List<Mapping> mappings =
                Lists.transform(texts, versions -> versions.getLast().mapping());
        Multimap<String, Integer> byPeer = LinkedHashMultimap.create();
        for (int number = 0; number < mappings.size(); number++) {
            byPeer.put(mappings.get(number).source(), number);
            byPeer.put(mappings.get(number).target(), number);
        }
        return new Numbers(
                peers,
                peerNumbers,
                peers.stream().map(name -> ofPeer(name, byPeer.get(name))).toList(),
                peers.stream().map(this::neighbours).toList(),
                retired,
                IntStream.range(0, peers.size()).filter(this::isLaptop).collect(BitSet::new, BitSet::set, BitSet::or),
                IntStream.range(0, tables.size()).mapToObj(this::ofTable).toList(),
                ImmutableIntArray.copyOf(tables.stream().mapToInt(name -> peer(name.peer))),
                texts,
                texts.stream().flatMap(List::stream).anyMatch(version -> version.fate() == Fate.DROPPED),
                fingerprint(tables, definitions.values(), mappings),
                fingerprint(List.of(), first.comingPeers(), first.comingMappings()),
                pasts);
    }

    private Numbers.OfPeer ofPeer(String name, Collection<Integer> mappings) {
        return new Numbers.OfPeer(
                requireNonNull(definitions.get(name)),
                withoutAddress.get(peer(name)),
                tablesOf(name),
                linksOf(name),
                feeders.originsOf(peer(name)),
                ImmutableIntArray.copyOf(mappings));
    }

    private int[] neighbours(String name) {
        return linksOf(name).keySet().stream()
                .filter(other -> !retired.containsKey(name) && !retired.containsKey(other) && !isLaptop(peer(other)))
                .sorted()
                .mapToInt(this::peer)
                .toArray();
    }

    private Numbers.OfTable ofTable(int number) {
        return new Numbers.OfTable(tables.get(number).table, asFirstNamed.get(number));
    }

    private static long fingerprint(List<TableName> tables, Collection<Peer> peers, List<Mapping> mappings) {
        Fingerprint all = new Fingerprint();
        tables.forEach(name -> all.add(name.peer + "." + name.table));
        peers.forEach(all::add);
        mappings.forEach(all::add);
        return all.hash();
    }
}
