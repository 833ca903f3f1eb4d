package org.crosswalk.model.network;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.crosswalk.model.value.Tau;

/** Makes an {@link EditionLine} from what each edition changes. An edition first removes, and then puts. */
public final class EditionLineBuilder {
    private static final int OPEN = Integer.MAX_VALUE;

    private record Span<T>(T form, int from, int until) {}

    private final List<Tau> stamps = new ArrayList<>();
    private final BitSet keepingRows = new BitSet();
    /** Tables are numbered in their order, which a peer's equality does not heed. */
    private final Forms<Peer> peers = new Forms<>(
            Peer::name,
            (one, other) -> one.equals(other)
                    && Iterables.elementsEqual(
                            one.tables().keySet(), other.tables().keySet()));

    private final Forms<Mapping> mappings = new Forms<>(Mapping::name, Mapping::equals);

    static EditionLine of(Network network) {
        EditionLineBuilder line = new EditionLineBuilder();
        Edition edition = network.edition();
        if (edition != null) {
            edition.earlier().changes().forEach(line::follow);
        }
        line.follow(new EditionLine.Change(
                network.since(),
                edition != null && edition.keepsRows(),
                edition == null
                        ? List.of()
                        : List.copyOf(edition.earlier().peers().values()),
                List.copyOf(network.peers().values()),
                edition == null ? List.of() : edition.earlier().mappings(),
                network.mappings()));
        return line.build();
    }

    private void follow(EditionLine.Change change) {
        begin(change.stamp(), change.keepsRows());
        change.goingPeers().forEach(this::remove);
        change.goingMappings().forEach(this::remove);
        change.comingPeers().forEach(this::put);
        change.comingMappings().forEach(this::put);
    }

    /** The next edition. The first has no stamp. */
    public void begin(Tau stamp, boolean keepsRows) {
        keepingRows.set(stamps.size(), keepsRows);
        stamps.add(stamp);
    }

    public void remove(Peer peer) {
        peers.remove(peer);
    }

    public void remove(Mapping mapping) {
        mappings.remove(mapping);
    }

    public void put(Peer peer) {
        peers.put(peer);
    }

    public void put(Mapping mapping) {
        mappings.put(mapping);
    }

    public EditionLine build() {
        Spans<Peer> allPeers = peers.spans();
        Spans<Mapping> all = mappings.spans();
        Multimap<String, Integer> forms = places(allPeers.forms(), peer -> List.of(peer.name()));
        Multimap<String, Integer> ends = places(all.forms(), mapping -> List.of(mapping.source(), mapping.target()));
        Map<String, Integer> names = new HashMap<>();
        List<EditionLine.OfPeer> ofPeers = new ArrayList<>();
        for (String name : forms.keySet()) {
            names.put(name, ofPeers.size());
            ofPeers.add(new EditionLine.OfPeer(
                    ImmutableIntArray.copyOf(forms.get(name)), ImmutableIntArray.copyOf(ends.get(name))));
        }
        boolean isAltered = allPeers.forms().stream()
                .flatMap(peer -> peer.tables().values().stream())
                .anyMatch(table -> table.storedAs() != null);
        EditionLine stored = isAltered
                ? new EditionLine(
                        stamps,
                        keepingRows,
                        allPeers.map(StoredNetwork::peer),
                        all.map(StoredNetwork::mapping),
                        names,
                        ofPeers,
                        null)
                : null;
        return new EditionLine(stamps, keepingRows, allPeers, all, names, ofPeers, stored);
    }

    private static <T> Multimap<String, Integer> places(List<T> forms, Function<T, List<String>> peersOf) {
        Multimap<String, Integer> byPeer = LinkedHashMultimap.create();
        for (int place = 0; place < forms.size(); place++) {
            for (String peer : peersOf.apply(forms.get(place))) {
                byPeer.put(peer, place);
            }
        }
        return byPeer;
    }

    private final class Forms<T> {
        private final SortedMap<String, List<Span<T>>> byName = new TreeMap<>();
        private final Function<T, String> name;
        private final BiPredicate<T, T> isSame;

        Forms(Function<T, String> name, BiPredicate<T, T> isSame) {
            this.name = name;
            this.isSame = isSame;
        }

        void remove(T form) {
            Span<T> last = of(form).removeLast();
            of(form).add(new Span<>(last.form, last.from, stamps.size() - 1));
        }

        /** One that this edition has just removed goes on. */
        void put(T form) {
            List<Span<T>> spans = of(form);
            int now = stamps.size() - 1;
            boolean goesOn =
                    !spans.isEmpty() && spans.getLast().until == now && isSame.test(spans.getLast().form, form);
            spans.add(new Span<>(form, goesOn ? spans.removeLast().from : now, OPEN));
        }

        private List<Span<T>> of(T form) {
            return byName.computeIfAbsent(name.apply(form), _ -> new ArrayList<>(1));
        }

        Spans<T> spans() {
            List<Span<T>> all = byName.values().stream().flatMap(List::stream).toList();
            return new Spans<>(
                    all.stream().map(Span::form).toList(),
                    ImmutableIntArray.copyOf(all.stream().mapToInt(Span::from)),
                    ImmutableIntArray.copyOf(all.stream().mapToInt(Span::until)));
        }
    }
}
