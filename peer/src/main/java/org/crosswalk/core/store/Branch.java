package org.crosswalk.core.store;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The store as work sees it that lasts many turns. It notes what is read. While none of that has changed, the work so far is
 * just what it would be if it were all done now. Its writes stay in its {@link Batch}.
 */
public final class Branch implements Store {
    /** A scan reads ahead, so that none is open during a pause. */
    private static final int KEYS_AHEAD = 16;

    private final Store store;
    private final Set<ByteBuffer> keys = new HashSet<>();
    private final RangeSet<SortedKey> ranges = TreeRangeSet.create();
    private boolean isOutdated;

    Branch(Store store) {
        this.store = store;
    }

    /** Whether something that it has read has changed since. */
    public boolean isOutdated() {
        return isOutdated;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        keys.add(ByteBuffer.wrap(key));
        return store.get(key);
    }

    @Override
    public void scan(byte[] from, byte[] to, Visitor visitor) {
        for (byte[] first = from; Arrays.compareUnsigned(first, to) < 0; ) {
            List<Chunks.Stored> found = new ArrayList<>();
            store.scan(
                    first, to, (key, value) -> found.add(new Chunks.Stored(key, value)) && found.size() < KEYS_AHEAD);
            byte[] end = found.size() < KEYS_AHEAD
                    ? to
                    : new Encoder().raw(found.getLast().key()).octet(0).toBytes();
            ranges.add(Range.closedOpen(new SortedKey(first), new SortedKey(end)));
            for (Chunks.Stored next : found) {
                if (!visitor.visit(next.key(), next.value())) {
                    return;
                }
            }
            first = end;
        }
    }

    @Override
    public void write(List<Write> writes) {
        throw new UnsupportedOperationException("a branch is merged, not written");
    }

    @Override
    public void sync() {}

    /** To be called before the write is made. */
    void notice(Write write) {
        isOutdated = isOutdated
                || ((keys.contains(ByteBuffer.wrap(write.key())) || ranges.contains(new SortedKey(write.key())))
                        && !Arrays.equals(store.get(write.key()), write.value()));
    }
}
