package org.crosswalk.core.program;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableIntArray;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The numbers of all peers, tables and mappings that there have ever been. An edition only adds to them, so none shifts or is used
 * again. The lists go by them.
 *
 * @param neighbours of each peer, without laptops, in the order of their names. A retired peer has none, and is none
 * @param texts each that a mapping has had, oldest first
 * @param hasDrops whether any edition has dropped or narrowed a mapping
 * @param fingerprint two lines of editions have the same only if they number all alike, and end in the same meaning
 * @param firstFingerprint the same for the first definition, which has no stamp to be known by
 * @param pasts for each edition a hash of all up to it, which is no part of the formats
 */
public record Numbers(
        List<String> peers,
        Map<String, Integer> byName,
        List<OfPeer> ofPeers,
        List<int[]> neighbours,
        Map<String, Fate> retired,
        BitSet laptops,
        List<OfTable> ofTables,
        ImmutableIntArray peersOfTables,
        List<List<Version>> texts,
        boolean hasDrops,
        long fingerprint,
        long firstFingerprint,
        List<Long> pasts) {
    /** The name of the table in which a peer has its bindings. */
    static final String BINDINGS = "";

    /**
     * One peer.
     *
     * @param definition as it last was
     * @param origins whose edits can have come to it
     * @param mappings those that read or write it
     */
    record OfPeer(
            Peer definition,
            boolean cameWithoutAddress,
            Map<String, Integer> tables,
            Map<String, Tau> links,
            BitSet origins,
            ImmutableIntArray mappings) {}

    /** {@code withFirstColumns} is null for a peer's bindings. */
    record OfTable(String name, @Nullable Table withFirstColumns) {}

    /**
     * Whether a neighbour may send in an origin's name: mappings have led from that origin to it, or an edition that the receiver lacks
     * has added the origin. A peer without an address believes its neighbours, and so needs no edition on this account.
     */
    public boolean mayRelay(int sender, int origin, int receiver) {
        return origin >= peers.size()
                || ofPeers.get(sender).origins.get(origin)
                || ofPeers.get(receiver).cameWithoutAddress;
    }

    /** -1 for a name that there never was. */
    public int peer(String name) {
        return byName.getOrDefault(name, -1);
    }

    IntStream known(Stream<String> names) {
        return names.mapToInt(this::peer).filter(peer -> peer >= 0);
    }

    /** A peer need not have the editions that do not concern it, so it can meet a number that it does not know. */
    public String name(int peer) {
        return peer < peers.size() ? peers.get(peer) : peer == Tau.EDITIONS ? "apply" : "peer_" + peer;
    }

    public Fate fate(int peer) {
        return retired.getOrDefault(name(peer), Fate.IN_FORCE);
    }

    /** All neighbours that a peer has ever had, in the order in which it met them, each with the edition that both must have before they talk. */
    public Map<String, Tau> linksOf(String peer) {
        return peer(peer) < 0 ? Map.of() : Collections.unmodifiableMap(ofPeers.get(peer(peer)).links);
    }

    public boolean isLaptop(String peer) {
        return peer(peer) >= 0 && laptops.get(peer(peer));
    }

    /** Whether the one peer is a laptop, and the other its only neighbour. */
    boolean isLaptopOf(String laptop, String campus) {
        return isLaptop(laptop) && linksOf(campus).containsKey(laptop);
    }

    /** Each text of the whole network, by number. All may have to be loaded, which {@link #versionsOf} spares. */
    public List<Version> versions() {
        return texts.stream().flatMap(List::stream).toList();
    }

    /** Those of the mappings that read or write a peer. */
    public List<Version> versionsOf(int peer) {
        return textsOf(mappingsOf(peer));
    }

    /** The same for the peers that have these tables. */
    public List<Version> versionsAround(IntStream tables) {
        return textsOf(tables.filter(table -> table >= 0 && table < tableCount())
                .map(peersOfTables::get)
                .flatMap(this::mappingsOf)
                .sorted()
                .distinct());
    }

    private List<Version> textsOf(IntStream mappings) {
        return mappings.mapToObj(texts::get).flatMap(List::stream).toList();
    }

    /** The numbers of those that read or write a peer, or once did. */
    public IntStream mappingsOf(int peer) {
        return ofPeers.get(peer).mappings.stream();
    }

    /** By number, each as it was last written, also those that have ended. */
    public List<Mapping> mappings() {
        return Lists.transform(texts, versions -> versions.getLast().mapping());
    }

    public int tableCount() {
        return ofTables.size();
    }

    /** A new one of something for each table. */
    public <T> List<T> forEachTable(Supplier<T> making) {
        return Stream.generate(making).limit(tableCount()).toList();
    }

    public int table(String peer, String table) {
        return requireNonNull(ofPeers.get(peer(peer)).tables.get(table));
    }

    int bindingsOf(String peer) {
        return table(peer, BINDINGS);
    }

    /** As it last was. Null for a peer's bindings. */
    @Nullable
    Table table(int number) {
        return peerOfTable(number).tables().get(ofTables.get(number).name);
    }

    /** For each column of a table the default that it came with. Empty for a peer's bindings. */
    public List<Value> firstDefaults(int table) {
        return table >= 0 && ofTables.get(table).withFirstColumns instanceof Table first
                ? first.columns().stream().map(Table.Column::defaultValue).toList()
                : List.of();
    }

    /** With each column as it came. Placeholders are named after those, so that renaming one renames none. */
    public Table withFirstColumns(int table) {
        return requireNonNull(ofTables.get(table).withFirstColumns);
    }

    Peer peerOfTable(int number) {
        return ofPeers.get(peersOfTables.get(number)).definition;
    }
}
