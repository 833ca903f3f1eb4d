package org.crosswalk.store;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A batch on a snapshot, for another thread to work in. It notes all that it reads. If none of that has changed by the
 * end, the work would have come out the same then, and the batch may be {@linkplain Batch#merge merged}.
 */
public final class Branch implements AutoCloseable {
    /** The keys that a piece of work has read or written, and the ranges that it has scanned. */
    public static final class Footing {
        private final Set<Long> keys = new HashSet<>();
        private final RangeSet<Key> ranges = TreeRangeSet.create();

        boolean has(byte[] key) {
            return keys.contains(hash(key)) || ranges.contains(new Key(key));
        }

        private void add(byte[] key) {
            keys.add(hash(key));
        }

        private static long hash(byte[] key) {
            return Hashing.komihash5_0().hashBytesToLong(key);
        }
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Key(byte[] bytes) implements Comparable<Key> {
        @Override
        public int compareTo(Key other) {
            return Arrays.compareUnsigned(bytes, other.bytes);
        }
    }

    private final Store.Snapshot snapshot;
    private final Footing footing = new Footing();
    private final Batch batch = new Batch(new Reads(), null);

    Branch(Store.Snapshot snapshot) {
        this.snapshot = snapshot;
    }

    public Batch batch() {
        return batch;
    }

    /** It is complete once the branch is closed. */
    public Footing footing() {
        return footing;
    }

    /** Ends the work. */
    @Override
    public void close() {
        batch.writtenKeys().forEach(footing::add);
        snapshot.close();
    }

    private final class Reads implements Contents {
        @Override
        public byte @Nullable [] get(byte[] key) {
            footing.add(key);
            return snapshot.get(key);
        }

        @Override
        public void scan(byte[] from, byte[] to, Store.Visitor visitor) {
            if (Arrays.compareUnsigned(from, to) < 0) {
                footing.ranges.add(Range.closedOpen(new Key(from), new Key(to)));
                snapshot.scan(from, to, visitor);
            }
        }
    }
}
