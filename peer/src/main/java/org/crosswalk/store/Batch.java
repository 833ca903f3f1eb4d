package org.crosswalk.store;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The store as the current turn sees it. The turn's writes reach the store together, at its end. */
public final class Batch {
    /** Breaks off work that goes beyond a {@linkplain #restrict restriction}. */
    public static final class Overstep extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final boolean isTooLarge;

        private Overstep(boolean isTooLarge) {
            super(null, null, false, false);
            this.isTooLarge = isTooLarge;
        }

        /** If not, it would have changed a footing. */
        public boolean isTooLarge() {
            return isTooLarge;
        }
    }

    public static final byte[] NOTHING = {};

    private static final byte[] DELETED = {};
    private static final byte COUNTERS = Space.COUNTER.key().toBytes()[0];

    private final Contents contents;
    /** A branch has none. */
    private final @Nullable Store store;

    private NavigableMap<byte[], byte[]> writes = new TreeMap<>(Arrays::compareUnsigned);
    private final Map<String, Long> counters = new HashMap<>();
    /** Each with the value that it has in the store. */
    private final Map<String, Long> changedCounters = new HashMap<>();

    /** How to take back each change since the first mark, and where in that list each mark stands. */
    private final List<Runnable> undoing = new ArrayList<>();

    private final Deque<Integer> marks = new ArrayDeque<>();

    private long accesses;
    private long lastAccess = Long.MAX_VALUE;
    private Branch.@Nullable Footing spared;
    /** The keys that have changed since a branch was made, while there is one. */
    private @Nullable List<byte[]> sinceBranch;

    public Batch(Store store) {
        this(store, store);
    }

    Batch(Contents contents, @Nullable Store store) {
        this.contents = contents;
        this.store = store;
    }

    public byte @Nullable [] get(Encoder key) {
        access();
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

    /** In a branch it may be out of date, without that keeping the branch from being merged. */
    public long counter(String name) {
        return counters.computeIfAbsent(name, _ -> {
            byte[] value = contents.get(Space.COUNTER.key().text(name).toBytes());
            return value == null ? 0 : new Decoder(value).number();
        });
    }

    /** Whether a look for what this counts can be spared. A branch must look, so that the key is in its footing. */
    public boolean hasNone(String counter) {
        return store != null && counter(counter) == 0;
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
        byte[] from = first.toBytes();
        byte[] to = after(prefix.toBytes());
        access();
        Weave weave = new Weave(from, (key, value) -> {
            access();
            return visitor.visit(key, value);
        });
        contents.scan(from, to, weave::visitStored);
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

    /** How many keys have been read or written, which measures work without a clock. */
    public long accesses() {
        return accesses;
    }

    /**
     * Runs work that may make so many accesses, and change nothing in a footing.
     *
     * @throws Overstep if it would, with all of it taken back
     */
    public <T> T restrict(long mostAccesses, Branch.@Nullable Footing footing, Supplier<T> work) {
        int depth = marks.size();
        mark();
        lastAccess = accesses + mostAccesses;
        spared = footing;
        try {
            T result = work.get();
            keep();
            return result;
        } catch (Overstep e) {
            while (marks.size() > depth) {
                undo();
            }
            throw e;
        } finally {
            lastAccess = Long.MAX_VALUE;
            spared = null;
        }
    }

    /** Branches off what has been committed. There is one branch at a time, which ends with {@link #merge}. */
    public Branch branch() {
        sinceBranch = new ArrayList<>();
        return new Branch(requireNonNull(store).snapshot());
    }

    /** Takes over the writes of a closed branch, unless its footing has changed. Changes to counters are added up. */
    public boolean merge(Branch branch) {
        Batch other = branch.batch();
        noteChanges();
        List<byte[]> changed = requireNonNull(sinceBranch);
        sinceBranch = null;
        if (changed.stream()
                .anyMatch(key -> key[0] != COUNTERS && branch.footing().has(key))) {
            return false;
        }
        other.changedCounters.forEach((name, before) -> count(name, other.counter(name) - before));
        writes.forEach(other.writes::putIfAbsent);
        writes = other.writes;
        return true;
    }

    /** Edits this turn's keys and values in place. The test says whether it has changed the bytes. */
    public void patch(Predicate<byte[]> edit) {
        Map<byte[], byte[]> moved = new TreeMap<>(Arrays::compareUnsigned);
        writes.entrySet().removeIf(write -> {
            var _ = edit.test(write.getValue());
            byte[] key = write.getKey().clone();
            boolean moves = edit.test(key);
            if (moves) {
                moved.put(key, write.getValue());
            }
            return moves;
        });
        writes.putAll(moved);
    }

    public void commit() {
        changedCounters
                .keySet()
                .forEach(name -> put(Space.COUNTER.key().text(name), new Encoder().number(counter(name))));
        changedCounters.clear();
        if (!writes.isEmpty()) {
            noteChanges();
            List<Store.Write> all = new ArrayList<>(writes.size());
            writes.forEach((key, value) -> all.add(new Store.Write(key, unlessDeleted(value))));
            requireNonNull(store).write(all);
            writes.clear();
        }
    }

    Set<byte[]> writtenKeys() {
        return writes.keySet();
    }

    private byte @Nullable [] get(byte[] key) {
        byte[] written = writes.get(key);
        return written == null ? contents.get(key) : unlessDeleted(written);
    }

    private void write(byte[] key, byte[] value) {
        access();
        if (spared != null && spared.has(key) && !Arrays.equals(get(key), unlessDeleted(value))) {
            throw new Overstep(false);
        }
        byte[] before = writes.put(key, value);
        onUndo(() -> writes.compute(key, (_, _) -> before));
    }

    private void access() {
        if (++accesses > lastAccess) {
            throw new Overstep(true);
        }
    }

    private void noteChanges() {
        if (sinceBranch != null) {
            for (Map.Entry<byte[], byte[]> write : writes.entrySet()) {
                if (!Arrays.equals(contents.get(write.getKey()), unlessDeleted(write.getValue()))) {
                    sinceBranch.add(write.getKey());
                }
            }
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
        after[last]++;
        return after;
    }

    /** Weaves this turn's writes into a scan of the store. */
    private final class Weave {
        private final Store.Visitor visitor;
        private Map.@Nullable Entry<byte[], byte[]> next;
        private boolean going = true;

        Weave(byte[] from, Store.Visitor visitor) {
            this.visitor = visitor;
            next = writes.ceilingEntry(from);
        }

        boolean visitStored(byte[] key, byte[] value) {
            visitWrittenUpTo(key);
            if (going && (next == null || !Arrays.equals(next.getKey(), key))) {
                going = visitor.visit(key, value);
            }
            return going;
        }

        void visitWrittenUpTo(byte[] end) {
            while (going && next != null && Arrays.compareUnsigned(next.getKey(), end) < 0) {
                going = isDeleted(next.getValue()) || visitor.visit(next.getKey(), next.getValue());
                next = writes.higherEntry(next.getKey());
            }
        }
    }
}
