package org.crosswalk.model.network;

import com.google.common.base.Suppliers;
import com.google.common.collect.ForwardingList;
import com.google.common.collect.ForwardingSortedMap;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.primitives.ImmutableIntArray;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * All editions of a network, with each peer and mapping once for all the editions that have it. So an edition costs what it changes, and
 * asking about one peer touches no other. Editions go by their positions, from 0.
 *
 * @param keepingRows the editions that {@linkplain Edition#keepsRows keep rows}
 * @param names for each peer that there has been, its place among {@code ofPeers}
 * @param stored the same for {@linkplain Network#stored stored} tables; null if no table has been altered
 */
public record EditionLine(
        List<Tau> stamps,
        BitSet keepingRows,
        Spans<Peer> peers,
        Spans<Mapping> mappings,
        Map<String, Integer> names,
        List<OfPeer> ofPeers,
        @Nullable EditionLine stored) {
    /** The places of a peer's own forms, and of those of the mappings that read or write it. */
    public record OfPeer(ImmutableIntArray forms, ImmutableIntArray mappings) {}

    /** What one edition does. Whatever it alters goes in its old form, and comes in the new. The lists are in the order of names. */
    public record Change(
            Tau stamp,
            boolean keepsRows,
            List<Peer> goingPeers,
            List<Peer> comingPeers,
            List<Mapping> goingMappings,
            List<Mapping> comingMappings) {}

    private static final OfPeer NOTHING = new OfPeer(ImmutableIntArray.of(), ImmutableIntArray.of());

    /** The last edition. */
    public Network network() {
        return network(stamps.size() - 1);
    }

    Network network(int last) {
        Network network = view(0, null);
        for (int next = 1; next <= last; next++) {
            network = view(next, new Edition(stamps.get(next), network, keepingRows.get(next)));
        }
        return network;
    }

    private Network view(int position, @Nullable Edition edition) {
        Network network = new Network(new Peers(this, position), new Mappings(this, position), edition);
        network.derived(EditionLine.class, _ -> this);
        return network;
    }

    List<Change> changes() {
        ListMultimap<Integer, Peer> goingPeers = peers.by(peers.until());
        ListMultimap<Integer, Peer> comingPeers = peers.by(peers.from());
        ListMultimap<Integer, Mapping> going = mappings.by(mappings.until());
        ListMultimap<Integer, Mapping> coming = mappings.by(mappings.from());
        return IntStream.range(0, stamps.size())
                .mapToObj(at -> new Change(
                        stamps.get(at),
                        keepingRows.get(at),
                        goingPeers.get(at),
                        comingPeers.get(at),
                        going.get(at),
                        coming.get(at)))
                .toList();
    }

    Stream<Mapping> mappingsOf(String peer, int firstEdition, int lastEdition) {
        return of(peer).mappings.stream()
                .filter(form -> mappings.isIn(form, firstEdition, lastEdition))
                .mapToObj(mappings.forms()::get);
    }

    private OfPeer of(String peer) {
        return names.get(peer) instanceof Integer place ? ofPeers.get(place) : NOTHING;
    }

    private @Nullable Peer peer(String name, int edition) {
        ImmutableIntArray forms = of(name).forms;
        for (int i = 0; i < forms.length(); i++) {
            if (peers.isIn(forms.get(i), edition, edition)) {
                return peers.forms().get(forms.get(i));
            }
        }
        return null;
    }

    /** Those of one edition. They are gathered only for somebody who needs all. */
    private static final class Peers extends ForwardingSortedMap<String, Peer> {
        private final EditionLine line;
        private final int edition;
        private volatile @Nullable SortedMap<String, Peer> all;

        Peers(EditionLine line, int edition) {
            this.line = line;
            this.edition = edition;
        }

        @Override
        protected SortedMap<String, Peer> delegate() {
            if (all == null) {
                all = ImmutableSortedMap.copyOf(
                        Maps.uniqueIndex(line.peers.in(edition).iterator(), Peer::name));
            }
            return all;
        }

        @Override
        public @Nullable Peer get(@Nullable Object key) {
            return key instanceof String name ? line.peer(name, edition) : null;
        }

        @Override
        public boolean containsKey(@Nullable Object key) {
            return get(key) != null;
        }
    }

    private static final class Mappings extends ForwardingList<Mapping> {
        private final Supplier<List<Mapping>> all;

        Mappings(EditionLine line, int edition) {
            all = Suppliers.memoize(() -> line.mappings.in(edition).toList());
        }

        @Override
        protected List<Mapping> delegate() {
            return all.get();
        }
    }
}
