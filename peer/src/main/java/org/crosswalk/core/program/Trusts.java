package org.crosswalk.core.program;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.network.Trust;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * Whom each peer believes, with origins by their numbers. The present trust counts for all transactions, however old. No trust can name a
 * retired peer, so that in one stays as it last was.
 *
 * <p>What others have to carry for somebody's trust is kept up once it was needed, so taking trust back concerns that peer alone.
 */
public final class Trusts {
    private final Numbers numbers;
    private final List<Network> editions;
    private final BitSet ranked = new BitSet();
    private final BitSet distrusted = new BitSet();
    private final Taint suspects;
    private final Map<Integer, Tau> heededByAll = new HashMap<>();
    /** By peer. What a laptop and its campus accept of each other is nobody else's concern. */
    private final Map<String, Map<Integer, Tau>> heededByPair = new HashMap<>();

    Trusts(Network network, Numbers numbers) {
        this.numbers = numbers;
        editions = network.editions();
        for (Network edition : editions) {
            for (Peer peer : edition.peers().values()) {
                Stream.concat(Stream.of(peer.trust().general()), peer.trust().tables().values().stream())
                        .forEach(rules -> note(peer.name(), rules, edition.since()));
            }
        }
        suspects = Taint.of(distrusted.stream());
    }

    private void note(String peer, Trust.Rules rules, Tau stamp) {
        known(rules.rank().keySet().stream()).forEach(ranked::set);
        known(rules.distrust().stream()).forEach(distrusted::set);
        known(rules.acceptDeletes().stream()).forEach(origin -> {
            String name = numbers.name(origin);
            if (numbers.isLaptopOf(name, peer) || numbers.isLaptopOf(peer, name)) {
                Stream.of(peer, name)
                        .forEach(end -> heededByPair
                                .computeIfAbsent(end, _ -> new HashMap<>())
                                .putIfAbsent(origin, stamp));
            } else {
                heededByAll.putIfAbsent(origin, stamp);
            }
        });
    }

    private IntStream known(Stream<String> names) {
        return names.mapToInt(numbers::peer).filter(origin -> origin >= 0);
    }

    /** The origins that some peer distrusts, or has ever distrusted. */
    public Taint suspects() {
        return suspects;
    }

    /** Whether some peer ranks this origin, or has ever done so. */
    public boolean isRanked(int origin) {
        return ranked.get(origin);
    }

    /** The deletes that a peer passes on, since somebody may accept them. */
    public Grants heededAt(String peer) {
        Map<Integer, Tau> all = new HashMap<>(heededByAll);
        heededByPair.getOrDefault(peer, Map.of()).forEach((origin, since) -> all.merge(origin, since, Tau::min));
        return new Grants(all);
    }

    /** All that one peer's rules need to know of the others' trust. */
    public Object asSeenFrom(String peer) {
        return List.of(ranked, heededAt(peer), suspects);
    }

    /** By origin. Empty if all are 0. */
    public int[] ranks(String peer, String table) {
        int[] ranks = new int[numbers.peers().size()];
        ranked.stream()
                .forEach(origin -> ranks[origin] =
                        last(peer, origin) instanceof Trust trust ? trust.rank(table, numbers.name(origin)) : 0);
        return IntStream.of(ranks).anyMatch(rank -> rank != 0) ? ranks : new int[0];
    }

    /** The origins whose entries a table refuses. */
    public Taint distrusted(String peer, String table) {
        return Taint.of(distrusted.stream()
                .filter(origin ->
                        last(peer, origin) instanceof Trust trust && trust.distrusts(table, numbers.name(origin))));
    }

    /** The origins under a peer's {@code strict_order}. */
    public BitSet strict(String peer) {
        BitSet origins = new BitSet();
        known(editions.stream()
                        .flatMap(edition -> Stream.ofNullable(edition.peers().get(peer)))
                        .flatMap(then -> then.trust().strictOrder().stream()))
                .filter(origin -> last(peer, origin) instanceof Trust trust
                        && trust.strictOrder().contains(numbers.name(origin)))
                .forEach(origins::set);
        return origins;
    }

    Taint distrustedBy(int table) {
        return numbers.table(table) instanceof Table declared
                ? distrusted(numbers.peerOfTable(table).name(), declared.name())
                : Taint.NONE;
    }

    /** The deletes that erase what was entered in a table. A break in the listing voids the earlier ones, which may have been undone in it. */
    public Grants accepted(String peer, String table) {
        Map<Integer, Tau> since = new HashMap<>();
        for (int origin : heededAt(peer).since().keySet()) {
            String name = numbers.name(origin);
            editions.reversed().stream()
                    .filter(edition ->
                            edition.peers().containsKey(peer) && edition.peers().containsKey(name))
                    .takeWhile(edition -> edition.peer(peer).trust().acceptsDeletes(table, name))
                    .forEach(listing -> since.put(origin, listing.since()));
        }
        return new Grants(since);
    }

    /** Whether this table is the origin's, and accepts the deletes of that peer. */
    boolean acceptsDeletes(int table, int origin, int by) {
        return table < numbers.tableCount()
                && numbers.table(table) instanceof Table declared
                && numbers.peerOfTable(table).name().equals(numbers.name(origin))
                && numbers.fate(origin) == Fate.IN_FORCE
                && numbers.peerOfTable(table).trust().acceptsDeletes(declared.name(), numbers.name(by));
    }

    /** A peer's trust in the last edition that had both. */
    private @Nullable Trust last(String peer, int origin) {
        for (Network edition : editions.reversed()) {
            if (edition.peers().get(peer) instanceof Peer then
                    && edition.peers().containsKey(numbers.name(origin))) {
                return then.trust();
            }
        }
        return null;
    }
}
