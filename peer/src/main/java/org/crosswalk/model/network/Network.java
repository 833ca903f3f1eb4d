package org.crosswalk.model.network;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** A checked network: peers by name, and mappings in the order of their names, which are unique. It never changes. */
public final class Network {
    private final SortedMap<String, Peer> peers;
    private final List<Mapping> mappings;
    private final @Nullable Edition edition;
    /** How many editions it follows. */
    private final int position;

    private final Map<Class<?>, Object> derived = new ConcurrentHashMap<>(2);

    public Network(SortedMap<String, Peer> peers, List<Mapping> mappings, @Nullable Edition edition) {
        this.peers = peers;
        this.mappings = mappings;
        this.edition = edition;
        position = edition == null ? 0 : edition.earlier().position + 1;
    }

    /** A first definition. */
    public Network(SortedMap<String, Peer> peers, List<Mapping> mappings) {
        this(peers, mappings, null);
    }

    /** Looking one up is cheap. Going through all may have to load them. */
    public SortedMap<String, Peer> peers() {
        return peers;
    }

    /** All may have to be loaded. A peer's everyday work needs only {@link #mappingsOf}. */
    public List<Mapping> mappings() {
        return mappings;
    }

    public @Nullable Edition edition() {
        return edition;
    }

    /** What follows from the definition alone is worked out once, and kept with it. Whoever has it already can hand it in. */
    public <T> T derived(Class<T> kind, Function<Network, T> deriving) {
        if (!derived.containsKey(kind)) {
            derived.putIfAbsent(kind, deriving.apply(this));
        }
        return kind.cast(requireNonNull(derived.get(kind)));
    }

    /** It has all editions up to this one, and may have later ones. */
    public EditionLine line() {
        return derived(EditionLine.class, EditionLineBuilder::of);
    }

    /** What each edition up to this one has changed, oldest first. */
    public List<EditionLine.Change> changes() {
        return line().changes().subList(0, position + 1);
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
        return line().stored() instanceof EditionLine stored
                ? derived(Network.class, _ -> stored.network(position))
                : this;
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
        return mappingsOf(peer).stream()
                .filter(mapping -> mapping.target().equals(peer))
                .flatMap(mapping -> mapping.head().stream())
                .filter(atom -> atom.table().name().equals(table.name()))
                .flatMap(atom -> atom.terms().stream())
                .anyMatch(term -> term.column() == column);
    }

    /** Those that read or write a peer's tables. */
    public List<Mapping> mappingsOf(String name) {
        return line().mappingsOf(name, position, position).toList();
    }

    /** Each form that those have had, in any edition. */
    public Stream<Mapping> mappingsEverOf(String name) {
        return line().mappingsOf(name, 0, position);
    }

    /** The other peers that share a mapping with this one, in either direction, or once did. */
    public SortedSet<String> neighbours(String name) {
        return mappingsEverOf(name)
                .map(mapping -> mapping.source().equals(name) ? mapping.target() : mapping.source())
                .filter(other -> !other.equals(name) && peers.containsKey(other))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Network network
                && position == network.position
                && peers.equals(network.peers)
                && mappings.equals(network.mappings)
                && Objects.equals(edition, network.edition);
    }

    @Override
    public int hashCode() {
        return Objects.hash(peers, mappings);
    }

    @Override
    public String toString() {
        return peers + " " + mappings + " since " + since();
    }
}
