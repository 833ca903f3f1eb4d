package org.crosswalk.host.rocks;

import java.util.Arrays;
import java.util.List;
import org.crosswalk.core.store.Store.Write;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * The last batch that was written, until RocksDB has it. Giving it to RocksDB falls to the sync, which a busy peer does on another
 * thread, unless the next write comes first or a read concerns one of its keys. Any other read gets the same from RocksDB with the batch
 * and without. One thread at a time writes and reads, and any may {@link #apply}.
 */
final class LastBatch {
    /** A larger one would stay in the heap twice over. */
    private static final int MOST_BYTES = 4 << 20;

    interface Target {
        void apply(byte[] packed) throws RocksDBException;
    }

    /** Its writes are in the order of their keys. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Waiting(List<Write> writes, byte[] packed) {}

    private final Target target;
    private volatile @Nullable Waiting waiting;
    private volatile long applied;

    LastBatch(Target target) {
        this.target = target;
    }

    /** {@code packed} is the {@link PackedBatch} of these writes. */
    void replace(List<Write> writes, byte[] packed) throws RocksDBException {
        apply();
        waiting = new Waiting(List.copyOf(writes), packed);
        if (packed.length > MOST_BYTES || !isSorted(writes)) {
            apply();
        }
    }

    private static boolean isSorted(List<Write> writes) {
        for (int i = 1; i < writes.size(); i++) {
            if (Arrays.compareUnsigned(writes.get(i - 1).key(), writes.get(i).key()) >= 0) {
                return false;
            }
        }
        return true;
    }

    synchronized void apply() throws RocksDBException {
        if (waiting instanceof Waiting batch) {
            target.apply(batch.packed());
            // In this order, so that a reader who finds no batch sees that its cursors are old.
            applied++;
            waiting = null;
        }
    }

    /** Its write of this key, if RocksDB may lack that. */
    @Nullable
    Write find(byte[] key) {
        return firstFrom(key) instanceof Write first && Arrays.equals(first.key(), key) ? first : null;
    }

    /** Makes sure that RocksDB has all that was written in this range. Returns how many batches it has, at least. */
    long prepareScan(byte[] from, byte[] to) throws RocksDBException {
        if (firstFrom(from) instanceof Write first && Arrays.compareUnsigned(first.key(), to) < 0) {
            apply();
        }
        return applied;
    }

    private @Nullable Write firstFrom(byte[] key) {
        if (!(waiting instanceof Waiting(List<Write> writes, byte[] _))) {
            return null;
        }
        int low = 0;
        for (int high = writes.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (Arrays.compareUnsigned(writes.get(middle).key(), key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low < writes.size() ? writes.get(low) : null;
    }
}
