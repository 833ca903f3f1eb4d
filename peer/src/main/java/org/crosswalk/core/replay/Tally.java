package org.crosswalk.core.replay;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/**
 * How many matches give one gathered claim, over time: a B-tree of (tau, difference) in which each branch knows its sum and its least
 * running sum. So a difference at any tau, and finding where the count crosses zero, cost a logarithm. The root has the latest few differences
 * after its branch, so one that comes in order mostly costs one short record. Only what happens while the count is low reaches the row.
 */
public final class Tally {
    private static final int WIDTH = 24;
    private static final int MOST_IN_ROOT = 12;

    // What the entries of a node are.
    private static final int BRANCHES = 0;
    private static final int DIFFERENCES = 1;
    private static final int BRANCH_THEN_DIFFERENCES = 2;

    /** In a leaf {@code child} is 0. */
    public record Entry(Tau tau, Tau member, long sum, long least, int child) {}

    /** An event that the row hears of. */
    record Crossing(Tau tau, Tau member, int kind) {}

    private final Batch batch;
    private final long id;
    private final List<Entry> root;
    private final Map<Integer, List<Entry>> nodes = new HashMap<>(0);
    private final Set<Integer> changed = new HashSet<>(0);
    private int lastNode;

    public Tally(Batch batch, long id) {
        this.batch = batch;
        this.id = id;
        root = read(0);
    }

    public static long id(Row row, int feed, Claim claim) {
        return Rel.hash(claim.withMember(Tau.NONE)
                .write(new Encoder(128).fixed64(row.id.hash()).number(feed), Tau.NONE)
                .toBytes());
    }

    public static long source(int feed, long id) {
        return Event.source(feed, (int) id);
    }

    public long total() {
        return root.isEmpty() ? 0 : summary(root, 0).sum;
    }

    /** Whether a difference comes after all that there have been. */
    boolean isLatest(Tau tau, Tau member) {
        return root.isEmpty() || (root.getLast().child == 0 && compare(root.getLast(), tau, member) < 0);
    }

    private static int compare(Entry entry, Tau tau, Tau member) {
        return entry.tau.equals(tau) ? entry.member.compareTo(member) : entry.tau.compareTo(tau);
    }

    /** What the row hears from this tau on: all that happens while the count is below {@code few}, or after it was first deleted. */
    Set<Crossing> crossings(Tau from, int few, Tau deleted) {
        Set<Crossing> found = new LinkedHashSet<>(2);
        crossings(root, from, few, deleted, 0, found);
        return found;
    }

    /** What it hears of the latest difference. */
    Set<Crossing> lastCrossing(Tau deleted) {
        Entry last = root.getLast();
        long total = total();
        int kind = State.kindOfCount(total - last.sum, total, last.member, deleted.isBefore(last.tau.txn()));
        return kind < 0 ? Set.of() : Set.of(new Crossing(last.tau, last.member, kind));
    }

    private void crossings(List<Entry> node, Tau from, int few, Tau deleted, long count, Set<Crossing> found) {
        for (int i = 0; i < node.size(); count += node.get(i++).sum) {
            Entry entry = node.get(i);
            Tau until = i + 1 < node.size() ? node.get(i + 1).tau : Tau.NEVER;
            if ((count >= few && count + entry.least >= few && until.isAtMost(deleted)) || until.isBefore(from)) {
                continue;
            }
            int kind = State.kindOfCount(count, count + entry.sum, entry.member, deleted.isBefore(entry.tau.txn()));
            if (entry.child != 0) {
                crossings(node(entry.child), from, few, deleted, count, found);
            } else if (entry.tau.isAtLeast(from) && kind >= 0) {
                found.add(new Crossing(entry.tau, entry.member, kind));
            }
        }
    }

    /** Every difference, in order. */
    public List<Entry> all() {
        return leaves(root).filter(entry -> entry.sum != 0).toList();
    }

    /** Every tau that has ever had a difference. */
    public Stream<Entry> ever() {
        return leaves(root);
    }

    private Stream<Entry> leaves(List<Entry> node) {
        return node.stream().flatMap(entry -> entry.child == 0 ? Stream.of(entry) : leaves(node(entry.child)));
    }

    void add(Tau tau, Tau member, long more) {
        // A root of format 10 may have only branches, and so does not say where they end.
        if (!root.isEmpty() && root.getLast().child != 0 && compare(lastOf(root), tau, member) < 0) {
            root.add(new Entry(tau, member, more, more, 0));
        } else {
            add(root, tau, member, more);
        }
        if (root.size() > MOST_IN_ROOT || (root.size() > 1 && root.get(1).child != 0)) {
            shortenRoot();
        }
        for (int number : changed) {
            write(number, node(number));
        }
        changed.clear();
        write(0, root);
    }

    private Entry lastOf(List<Entry> node) {
        return node.getLast().child == 0 ? node.getLast() : lastOf(node(node.getLast().child));
    }

    /** Leaves it one branch, and the latest difference. */
    private void shortenRoot() {
        List<Entry> older = root.subList(0, root.size() - (root.getLast().child == 0 ? 1 : 0));
        List<Entry> top = new ArrayList<>();
        for (Entry entry : older) {
            if (entry.child != 0) {
                top.add(entry);
            } else {
                add(top, entry.tau, entry.member, entry.sum);
            }
        }
        while (top.size() > 1 || top.getFirst().child == 0) {
            List<Entry> below = top;
            top = new ArrayList<>();
            store(top, 0, below, ++lastNode);
        }
        older.clear();
        root.addAll(0, top);
    }

    private void add(List<Entry> node, Tau tau, Tau member, long more) {
        int at = node.size() - 1;
        while (at >= 0 && compare(node.get(at), tau, member) > 0) {
            at--;
        }
        if (!node.isEmpty() && node.get(Math.max(at, 0)).child != 0) {
            at = Math.max(at, 0);
            int number = node.remove(at).child;
            add(node(number), tau, member, more);
            store(node, at, node(number), number);
        } else if (at >= 0 && compare(node.get(at), tau, member) == 0) {
            node.set(at, new Entry(tau, member, node.get(at).sum + more, node.get(at).sum + more, 0));
        } else {
            node.add(at + 1, new Entry(tau, member, more, more, 0));
        }
    }

    /** Writes a child, in two if it is full, and enters it in its parent. */
    private void store(List<Entry> parent, int at, List<Entry> child, int number) {
        if (child.size() > WIDTH) {
            List<Entry> upper = child.subList(WIDTH * 3 / 4, child.size());
            store(parent, at, new ArrayList<>(upper), ++lastNode);
            upper.clear();
        }
        nodes.put(number, child);
        changed.add(number);
        parent.add(at, summary(child, number));
    }

    private static Entry summary(List<Entry> node, int number) {
        long sum = 0;
        long least = Long.MAX_VALUE;
        for (int i = 0; i < node.size(); i++) {
            least = Math.min(least, sum + node.get(i).least);
            sum += node.get(i).sum;
        }
        return new Entry(node.getFirst().tau, node.getFirst().member, sum, least, number);
    }

    private List<Entry> node(int number) {
        return nodes.computeIfAbsent(number, this::read);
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
            int shape = in.octet();
            for (Tau tau = Tau.NONE; in.hasMore(); ) {
                tau = in.tau(tau);
                Tau member = in.flag() ? in.tau(tau) : Tau.NONE;
                long sum = in.signed();
                node.add(
                        shape == DIFFERENCES || (shape == BRANCH_THEN_DIFFERENCES && !node.isEmpty())
                                ? new Entry(tau, member, sum, sum, 0)
                                : new Entry(tau, member, sum, in.signed(), in.integer()));
            }
        }
        return node;
    }

    private void write(int number, List<Entry> node) {
        Encoder out = new Encoder(16 + 16 * node.size())
                .number(lastNode)
                .octet(
                        node.getFirst().child == 0
                                ? DIFFERENCES
                                : node.getLast().child == 0 ? BRANCH_THEN_DIFFERENCES : BRANCHES);
        Tau tau = Tau.NONE;
        for (Entry entry : node) {
            out.tau(entry.tau, tau).flag(entry.member.isSome());
            if (entry.member.isSome()) {
                out.tau(entry.member, entry.tau);
            }
            out.signed(entry.sum);
            if (entry.child != 0) {
                out.signed(entry.least).number(entry.child);
            }
            tau = entry.tau;
        }
        batch.put(key(number), out);
    }
}
