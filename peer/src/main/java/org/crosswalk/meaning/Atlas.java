package org.crosswalk.meaning;

import java.lang.ref.WeakReference;
import java.util.*;
import java.util.stream.Stream;
import org.crosswalk.network.*;

/** What the meaning needs to know of the whole network's definition. Tables and peers go by number. */
public final class Atlas {
    /** The peers of a test share one. */
    private static WeakReference<Atlas> last = new WeakReference<>(null);

    final Network network;
    final List<String> peers;
    final InventedIds invented;
    final List<Table> tables = new ArrayList<>();
    private final List<String> owners = new ArrayList<>();
    private final Map<String, Integer> firstTable = new HashMap<>();
    /** From each table: those whose rows it anchors, and those that any mapping which reads it writes. */
    private final List<BitSet> anchors = new ArrayList<>();
    private final List<BitSet> feeds = new ArrayList<>();
    private final BitSet mayBeGathered;
    private final List<String> distrusted;
    private final BitSet ranked = new BitSet();
    private final BitSet accepted = new BitSet();

    static synchronized Atlas of(Network network) {
        Atlas atlas = last.get();
        if (atlas == null || atlas.network != network) {
            last = new WeakReference<>(atlas = new Atlas(network));
        }
        return atlas;
    }

    private Atlas(Network network) {
        this.network = network;
        peers = List.copyOf(network.peers().keySet());
        Set<String> suspects = new TreeSet<>();
        for (Peer peer : network.peers().values()) {
            firstTable.put(peer.name(), tables.size());
            for (Table table : peer.tables().values()) {
                tables.add(table);
                owners.add(peer.name());
                anchors.add(new BitSet());
                feeds.add(new BitSet());
            }
            Stream.concat(Stream.of(peer.trust().general()), peer.trust().tables().values().stream()).forEach(rules -> {
                suspects.addAll(rules.distrust());
                rules.rank().keySet().stream().mapToInt(peers::indexOf).filter(known -> known >= 0).forEach(ranked::set);
                rules.acceptDeletes().stream().mapToInt(peers::indexOf).filter(known -> known >= 0).forEach(accepted::set);
            });
        }
        distrusted = List.copyOf(suspects);
        List<Descent> heads = new ArrayList<>();
        BitSet gathered = new BitSet();
        for (int m = 0; m < network.mappings().size(); m++) {
            heads.addAll(descents(m));
        }
        for (Descent head : heads) {
            Mapping mapping = head.inventions.mapping;
            mapping.body().forEach(atom -> feeds.get(number(mapping.source(), atom.table())).set(head.table));
            if (!head.combines) {
                anchors.get(head.anchorTable).set(head.table);
            }
            if (head.twins.isEmpty()) {
                gathered.set(head.table);
            }
        }
        mayBeGathered = closure(gathered, anchors);
        invented = new InventedIds(this, heads);
    }

    List<Descent> descents(int m) {
        Mapping mapping = network.mappings().get(m);
        Inventions inventions = new Inventions(mapping, network.peer(mapping.target()).tables().values());
        List<Descent> heads = new ArrayList<>();
        mapping.head().forEach(_ -> heads.add(new Descent(inventions, heads.size(), (m + 1) * Plan.HEADS + heads.size(), this)));
        return heads;
    }

    int number(String peer, Table table) {
        return number(peer, table.name());
    }

    int number(String peer, String table) {
        int number = firstTable(peer);
        while (!tables.get(number).name().equals(table)) {
            number++;
        }
        return number;
    }

    int firstTable(String peer) {
        return firstTable.get(peer);
    }

    String owner(int table) {
        return owners.get(table);
    }

    private static BitSet closure(BitSet start, List<BitSet> edges) {
        BitSet found = new BitSet();
        for (BitSet open = (BitSet) start.clone(); !open.isEmpty(); open.andNot(found)) {
            found.set(open.nextSetBit(0));
            open.or(edges.get(open.nextSetBit(0)));
        }
        return found;
    }

    /** Whether anchors alone can carry this head's rows back to the table that they came from. */
    boolean leadsBack(Descent head) {
        return closure(anchors.get(head.table), anchors).get(head.anchorTable);
    }

    boolean isRecursive(Descent head) {
        return closure(feeds.get(head.table), feeds).get(head.table);
    }

    /** Whether some mapping gathers into this table, or into one that its rows may have come from. */
    boolean mayBeGathered(int table) {
        return mayBeGathered.get(table);
    }

    /** Of 64 distrusted peers on, some share a bit. */
    public long taint(int peer) {
        return distrusted.contains(peers.get(peer)) ? 1L << distrusted.indexOf(peers.get(peer)) : 0;
    }

    long distrustedBy(int table) {
        Trust trust = network.peer(owner(table)).trust();
        return distrusted.stream().filter(peer -> trust.distrusts(tables.get(table).name(), peer))
                .mapToLong(peer -> 1L << distrusted.indexOf(peer)).reduce(0, (a, b) -> a | b);
    }

    boolean hasClasses() {
        return !ranked.isEmpty() || !distrusted.isEmpty();
    }

    /** Whether no peer's trust tells these two apart. */
    boolean areOneClass(Author a, Author b) {
        return a.taint() == b.taint() && (a.origin() == b.origin() || !ranked.get(a.origin()) && !ranked.get(b.origin()));
    }

    /** Whether any peer accepts this one's deletes. */
    public boolean isAccepted(int peer) {
        return accepted.get(peer);
    }

    public boolean acceptsDeletes(int table, int peer) {
        return network.peer(owner(table)).trust().acceptsDeletes(tables.get(table).name(), peers.get(peer));
    }
}
