package org.crosswalk.lab.sim;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Store;
import org.jspecify.annotations.Nullable;

/** A disk in memory that keeps no more than {@link Store} promises. */
public final class MemoryStore implements Store {
    private final NavigableMap<byte[], byte[]> contents = new TreeMap<>(Arrays::compareUnsigned);

    /** For each batch that is not yet synced, oldest first, the writes that undo it. */
    private final Deque<List<Write>> undo = new ArrayDeque<>();

    private long batches;
    private long reads;
    private long bytes;
    private long largestWrite;
    private long room = Long.MAX_VALUE;
    private byte limitedSpace;
    private long roomInThatSpace;

    /** What a write to a full disk throws. */
    public static final class Full extends RuntimeException {
        private static final long serialVersionUID = 1;

        Full() {
            super("no space left on the simulated disk");
        }
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        reads++;
        byte[] value = contents.get(key);
        bytes += key.length + (value == null ? 0 : value.length);
        return value == null ? null : value.clone();
    }

    @Override
    public void scan(byte[] from, byte[] to, Visitor visitor) {
        Map.Entry<byte[], byte[]> entry = contents.ceilingEntry(from);
        while (entry != null
                && Arrays.compareUnsigned(entry.getKey(), to) < 0
                && visitor.visit(entry.getKey().clone(), entry.getValue().clone())) {
            reads++;
            bytes += entry.getKey().length + entry.getValue().length;
            entry = contents.higherEntry(entry.getKey());
        }
    }

    @Override
    public void write(List<Write> writes) {
        if (room == 0) {
            throw new Full();
        }
        room--;
        if (writes.stream().anyMatch(write -> write.key()[0] == limitedSpace) && --roomInThatSpace == 0) {
            room = 0;
        }
        long bytesBefore = bytes;
        List<Write> inverse = new ArrayList<>(writes.size());
        for (Write write : writes) {
            inverse.add(apply(write));
            byte[] value = write.value();
            bytes += write.key().length + (value == null ? 0 : value.length);
        }
        largestWrite = Math.max(largestWrite, bytes - bytesBefore);
        undo.addLast(inverse.reversed());
        batches++;
    }

    @Override
    public void sync() {
        undo.clear();
    }

    /** How many keys have been read. */
    public long reads() {
        return reads;
    }

    /** The size of all that has been read and written. */
    long bytes() {
        return bytes;
    }

    /** The size of the largest batch, all of which the peer had in its heap. */
    long largestWrite() {
        return largestWrite;
    }

    /** How many batches have been written. */
    long batches() {
        return batches;
    }

    /** Ends a sync that began after this many batches. Those written meanwhile are still at risk. */
    void syncUpTo(long batch) {
        while (undo.size() > batches - batch) {
            undo.removeFirst();
        }
    }

    /** Drops a random suffix of the batches that were not synced. */
    public void cutPower(RandomGenerator random) {
        for (int lost = random.nextInt(undo.size() + 1); lost > 0; lost--) {
            undo.removeLast().forEach(this::apply);
        }
        undo.clear();
    }

    /** Sets how many more batches fit. */
    public void setRoom(long batches) {
        room = batches;
    }

    /** Leaves no room after so many batches that write to a key space. */
    void failAfterWritesTo(Space space, long batches) {
        limitedSpace = space.key().toBytes()[0];
        roomInThatSpace = batches;
    }

    public MemoryStore copy() {
        MemoryStore copy = new MemoryStore();
        copy.contents.putAll(contents);
        return copy;
    }

    /** Visits everything, for checks of size and secrecy. The visitor must leave the bytes as they are. */
    public void forEach(BiConsumer<byte[], byte[]> visitor) {
        contents.forEach(visitor);
    }

    /** Returns the write that undoes this one. */
    private Write apply(Write write) {
        byte[] key = write.key().clone();
        byte[] value = write.value();
        return new Write(key, value == null ? contents.remove(key) : contents.put(key, value.clone()));
    }
}
