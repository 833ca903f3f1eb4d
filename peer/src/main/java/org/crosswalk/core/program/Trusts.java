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
    private final NamedOrigins named;
    private final Taint suspects;

    Trusts(Network network, Numbers numbers, NamedOrigins named) {
        this.numbers = numbers;
        this.named = named;
        editions = network.editions();
        suspects = Taint.of(named.distrusted().stream());
    }

    /** The origins that some peer distrusts, or has ever distrusted. */
    public Taint suspects() {
        return suspects;
    }

    /** Whether some peer ranks this origin, or has ever done so. */
    public boolean isRanked(int origin) {
        return named.ranked().get(origin);
    }

    public boolean hasRanks() {
        return !named.ranked().isEmpty();
    }

    /** The deletes that a peer passes on, since somebody may accept them. */
    public Grants heededAt(String peer) {
        Map<Integer, Tau> all = new HashMap<>(named.heededByAll());
        named.heededByPair().get(numbers.peer(peer)).forEach((origin, since) -> all.merge(origin, since, Tau::min));
        return new Grants(all);
    }

    /** All that one peer's rules need to know of the others' trust. */
    public Object asSeenFrom(String peer) {
        return List.of(named.ranked(), heededAt(peer), suspects);
    }

    /** By origin. Empty if all are 0. */
    public int[] ranks(String peer, String table) {
        int[] ranks = new int[numbers.peers().size()];
        named.ranked().stream()
                .forEach(origin -> ranks[origin] =
                        last(peer, origin) instanceof Trust trust ? trust.rank(table, numbers.name(origin)) : 0);
        return IntStream.of(ranks).anyMatch(rank -> rank != 0) ? ranks : new int[0];
    }

    /** The origins whose entries a table refuses. */
    public Taint distrusted(String peer, String table) {
        return Taint.of(suspects.origins()
                .filter(origin ->
                        last(peer, origin) instanceof Trust trust && trust.distrusts(table, numbers.name(origin))));
    }

    /** The origins under a peer's {@code strict_order}. */
    public BitSet strict(String peer) {
        BitSet origins = new BitSet();
        numbers.known(editions.stream()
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
