package org.crosswalk.core.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** The store as the current turn sees it. The turn's writes reach the store together, at its end. */
public final class Batch {
    public static final byte[] NOTHING = {};

    private static final byte[] DELETED = {};

    private final Store store;
    private final NavigableMap<SortedKey, byte[]> writes = new TreeMap<>();
    private final Map<String, Long> counters = new HashMap<>();
    /** Each with the value that it has in the store. */
    private final Map<String, Long> changedCounters = new HashMap<>();

    /** How to take back each change since the first mark, and where in that list each mark stands. */
    private final List<Runnable> undoing = new ArrayList<>();

    private final Deque<Integer> marks = new ArrayDeque<>();

    private Runnable pacer = () -> {};
    private long bytesPut;

    public Batch(Store store) {
        this.store = store;
    }

    /** Another batch of the same store, for what need not be written with the turn. */
    public Batch beside() {
        return new Batch(store);
    }

    /** Marks a place in a long loop, at which the pacer is asked. */
    public void pace() {
        pacer.run();
    }

    public Runnable pacer() {
        return pacer;
    }

    /** The pacer may pause the work, or end it with an exception. */
    public void paceBy(Runnable other) {
        pacer = other;
    }

    /** A measure of the work so far. */
    public long bytesPut() {
        return bytesPut;
    }

    /** For a record that is stored already, and took the same work to make. */
    void countAsPut(int bytes) {
        bytesPut += bytes;
    }

    /** Takes over the writes of a batch on a {@link Branch}. This one has changed none of their keys or counters. */
    public void takeOver(Batch branch) {
        writes.putAll(branch.writes);
        branch.changedCounters.keySet().forEach(name -> setCounter(name, branch.counter(name)));
    }

    public byte @Nullable [] get(Encoder key) {
        return get(key.toBytes());
    }

    public void put(Encoder key, Encoder value) {
        put(key, value.toBytes());
    }

    public void put(Encoder key, byte[] value) {
        write(key.toBytes(), value);
    }

    public void delete(Encoder key) {
        delete(key.toBytes());
    }

    public void delete(byte[] key) {
        write(key, DELETED);
    }

    public long counter(String name) {
        Long known = counters.get(name);
        if (known != null) {
            return known;
        }
        byte[] stored = store.get(counterKey(name).toBytes());
        long value = stored == null ? 0 : new Decoder(stored).number();
        counters.put(name, value);
        return value;
    }

    /** Whether a look for what this counts can be spared. */
    public boolean hasNone(String counter) {
        return counter(counter) == 0;
    }

    /** Taus and counters share their names. */
    public Tau tau(String name) {
        return get(counterKey(name)) instanceof byte[] stored ? new Decoder(stored).tau() : Tau.NONE;
    }

    private static Encoder counterKey(String name) {
        return new Encoder().octet('c').text(name);
    }

    public void setTau(String name, Tau tau) {
        put(counterKey(name), new Encoder().tau(tau));
    }

    public void setCounter(String name, long value) {
        long before = counter(name);
        if (before != value) {
            onUndo(() -> counters.put(name, before));
            counters.put(name, value);
            changedCounters.putIfAbsent(name, before);
        }
    }

    /** Adds to a counter, and returns its new value. */
    public long count(String name, long more) {
        long value = counter(name) + more;
        setCounter(name, value);
        return value;
    }

    /** Visits every key with this prefix. Keys that the visitor writes may or may not be visited. */
    public void forEach(Encoder prefix, BiConsumer<byte[], byte[]> visitor) {
        scan(prefix, prefix, (key, value) -> {
            visitor.accept(key, value);
            return true;
        });
    }

    /** Visits the keys with this prefix, starting at {@code first}. */
    public void scan(Encoder prefix, Encoder first, Store.Visitor visitor) {
        scan(prefix.toBytes(), first.toBytes(), visitor);
    }

    public void scan(byte[] prefix, byte[] from, Store.Visitor visitor) {
        byte[] to = after(prefix);
        Weave weave = new Weave(from, visitor);
        store.scan(from, to, weave::visitStored);
        weave.visitWrittenUpTo(to);
    }

    /** Begins changes that may be taken back. They end with {@link #keep} or {@link #undo}. Marks nest. */
    public void mark() {
        marks.push(undoing.size());
    }

    /** Whoever mirrors in memory what exchange or admission writes must say how to take that back too. */
    public void onUndo(Runnable action) {
        if (!marks.isEmpty()) {
            undoing.add(action);
        }
    }

    public void keep() {
        marks.pop();
        if (marks.isEmpty()) {
            undoing.clear();
        }
    }

    public void undo() {
        for (int mark = marks.pop(); undoing.size() > mark; ) {
            undoing.removeLast().run();
        }
    }

    public void commit() {
        changedCounters.keySet().forEach(name -> put(counterKey(name), new Encoder().number(counter(name))));
        changedCounters.clear();
        if (!writes.isEmpty()) {
            List<Store.Write> all = new ArrayList<>(writes.size());
            writes.forEach((key, value) -> all.add(new Store.Write(key.bytes(), unlessDeleted(value))));
            store.write(all);
            writes.clear();
        }
    }

    public void put(byte[] key, byte[] value) {
        write(key, value);
    }

    public byte @Nullable [] get(byte[] key) {
        byte[] written = writes.get(new SortedKey(key));
        return written == null ? store.get(key) : unlessDeleted(written);
    }

    private void write(byte[] key, byte[] value) {
        SortedKey sorted = new SortedKey(key);
        byte[] before = writes.put(sorted, value);
        bytesPut += key.length + value.length;
        if (!marks.isEmpty()) {
            undoing.add(new Restoring(sorted, before));
        }
    }

    private static byte @Nullable [] unlessDeleted(byte[] value) {
        return isDeleted(value) ? null : value;
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean isDeleted(byte[] value) {
        return value == DELETED;
    }

    /** The first key beyond all that have this prefix. The code of a key space is never 0xff, so there is one. */
    private static byte[] after(byte[] prefix) {
        int last = prefix.length - 1;
        while (prefix[last] == (byte) 0xff) {
            last--;
        }
        byte[] after = Arrays.copyOf(prefix, last + 1);
        // Not an increment. With that, optimised code of JDK 25.0.3 has now and then scanned the next prefix too.
        after[last] = (byte) (prefix[last] + 1);
        return after;
    }

    /** Takes back one write. */
    private final class Restoring implements Runnable {
        private final SortedKey key;
        private final byte @Nullable [] before;

        Restoring(SortedKey key, byte @Nullable [] before) {
            this.key = key;
            this.before = before;
        }

        @Override
        public void run() {
            writes.compute(key, (_, _) -> before);
        }
    }

    /** Weaves this turn's writes into a scan of the store. */
    private final class Weave {
        private final Store.Visitor visitor;
        private Map.@Nullable Entry<SortedKey, byte[]> next;
        private boolean going = true;

        Weave(byte[] from, Store.Visitor visitor) {
            this.visitor = visitor;
            next = writes.ceilingEntry(new SortedKey(from));
        }

        boolean visitStored(byte[] key, byte[] value) {
            visitWrittenUpTo(key);
            if (going && (next == null || !Arrays.equals(next.getKey().bytes(), key))) {
                going = visitor.visit(key, value);
            }
            return going;
        }

        void visitWrittenUpTo(byte[] end) {
            while (going && next != null && Arrays.compareUnsigned(next.getKey().bytes(), end) < 0) {
                going = isDeleted(next.getValue())
                        || visitor.visit(next.getKey().bytes(), next.getValue());
                next = writes.higherEntry(next.getKey());
            }
        }
    }
}
