package org.crosswalk.replay;

import java.util.*;
import org.crosswalk.meaning.Claim;
import org.crosswalk.meaning.Rel;
import org.crosswalk.store.*;

/**
 * How many matches give one gathered claim, over time: a B-tree of (tau, difference) in which each branch knows its sum and its least
 * running sum. So a difference at any tau, and finding where the count crosses zero, cost a logarithm. Only crossings reach the row.
 */
public final class Tally {
    private static final int WIDTH = 24;

    /** In a leaf {@code child} is 0. */
    private record Entry(long tau, long sum, long least, int child) {}

    private final Batch batch;
    private final long id;
    private final List<Entry> root;
    private Map<Integer, List<Entry>> nodes;
    private int lastNode;

    public Tally(Batch batch, long id) {
        this.batch = batch;
        this.id = id;
        root = read(0);
    }

    public static long id(Row row, int feed, Claim claim) {
        return Rel.hash(claim.write(new Encoder(128).fixed64(row.id.hash()).number(feed), 0).toBytes());
    }

    public static long source(int feed, long id) {
        return Event.source(feed, (int) id);
    }

    public long total() {
        return root.isEmpty() ? 0 : summary(root, 0).sum;
    }

    /** The taus from this one on at which the count becomes positive, and negated those at which it stops being so. */
    List<Long> crossings(long from) {
        List<Long> found = new ArrayList<>(2);
        crossings(root, from, 0, found);
        return found;
    }

    private void crossings(List<Entry> node, long from, long count, List<Long> found) {
        for (int i = 0; i < node.size(); count += node.get(i++).sum) {
            Entry entry = node.get(i);
            if (count > 0 && count + entry.least > 0 || i + 1 < node.size() && node.get(i + 1).tau <= from) {
                continue;
            }
            if (entry.child != 0) {
                crossings(node(entry.child), from, count, found);
            } else if (entry.tau >= from && count > 0 != count + entry.sum > 0) {
                found.add(count > 0 ? -entry.tau : entry.tau);
            }
        }
    }

    /** Every difference by its tau. */
    public SortedMap<Long, Long> all() {
        SortedMap<Long, Long> all = new TreeMap<>();
        for (Deque<Entry> open = new ArrayDeque<>(root); !open.isEmpty(); ) {
            Entry entry = open.pop();
            if (entry.child != 0) {
                open.addAll(node(entry.child));
            } else if (entry.sum != 0) {
                all.put(entry.tau, entry.sum);
            }
        }
        return all;
    }

    void add(long tau, long more) {
        add(root, tau, more);
        if (root.size() > WIDTH) {
            List<Entry> all = new ArrayList<>(root);
            root.clear();
            store(root, 0, all, ++lastNode);
        }
        write(0, root);
    }

    private void add(List<Entry> node, long tau, long more) {
        int at = node.size() - 1;
        while (at >= 0 && node.get(at).tau > tau) {
            at--;
        }
        if (!node.isEmpty() && node.getFirst().child != 0) {
            int number = node.remove(at = Math.max(at, 0)).child;
            add(node(number), tau, more);
            store(node, at, node(number), number);
        } else if (at >= 0 && node.get(at).tau == tau) {
            node.set(at, new Entry(tau, node.get(at).sum + more, node.get(at).sum + more, 0));
        } else {
            node.add(at + 1, new Entry(tau, more, more, 0));
        }
    }

    /** Writes a child, in two if it is full, and enters it in its parent. */
    private void store(List<Entry> parent, int at, List<Entry> child, int number) {
        if (child.size() > WIDTH) {
            List<Entry> upper = child.subList(WIDTH * 3 / 4, child.size());
            store(parent, at, new ArrayList<>(upper), ++lastNode);
            upper.clear();
        }
        write(number, child);
        parent.add(at, summary(child, number));
    }

    private static Entry summary(List<Entry> node, int number) {
        long sum = 0;
        long least = Long.MAX_VALUE;
        for (int i = 0; i < node.size(); i++) {
            least = Math.min(least, sum + node.get(i).least);
            sum += node.get(i).sum;
        }
        return new Entry(node.getFirst().tau, sum, least, number);
    }

    private List<Entry> node(int number) {
        nodes = nodes == null ? new HashMap<>() : nodes;
        List<Entry> node = nodes.get(number);
        if (node == null) {
            nodes.put(number, node = read(number));
        }
        return node;
    }

    private Encoder key(int number) {
        return Space.TALLY.key().fixed64(id).number(number);
    }

    private List<Entry> read(int number) {
        List<Entry> node = new ArrayList<>();
        byte[] record = batch.get(key(number));
        if (record != null) {
            Decoder in = new Decoder(record);
            lastNode = Math.max(lastNode, in.integer());
            boolean isLeaf = in.flag();
            for (long tau = 0; in.hasMore(); ) {
                tau += in.number();
                long sum = in.signed();
                node.add(isLeaf ? new Entry(tau, sum, sum, 0) : new Entry(tau, sum, in.signed(), in.integer()));
            }
        }
        return node;
    }

    private void write(int number, List<Entry> node) {
        Encoder out = new Encoder(16 + 16 * node.size()).number(lastNode).flag(node.getFirst().child == 0);
        long tau = 0;
        for (Entry entry : node) {
            out.number(entry.tau - tau).signed(entry.sum);
            if (entry.child != 0) {
                out.signed(entry.least).number(entry.child);
            }
            tau = entry.tau;
        }
        batch.put(key(number), out);
    }
}
