package org.crosswalk.host.rocks;

import java.nio.ByteBuffer;
import org.crosswalk.core.store.Store;
import org.rocksdb.DirectSlice;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * An iterator that serves one scan after another, on the store as it was at some version. Its upper bound
 * lives in a buffer that each scan overwrites. Without a bound, an empty scan would step over all the deleted keys
 * that follow its range.
 */
final class Cursor implements AutoCloseable {
    /** The empty key before it is {@link PackedBatch#NUMBER_KEY}. */
    private static final byte[] FIRST_KEY = {0};

    private final ByteBuffer boundBytes;
    private final DirectSlice bound;
    private final ReadOptions options;
    private final RocksIterator iterator;
    private long version;

    /** A filtered one serves only the scans that {@link Cursors} picks for it. */
    Cursor(RocksDB db, long version, boolean isFiltered, int longestBound) {
        this.version = version;
        boundBytes = ByteBuffer.allocateDirect(Math.max(256, longestBound));
        bound = new DirectSlice(boundBytes, 0);
        options = new ReadOptions().setIterateUpperBound(bound).setTotalOrderSeek(!isFiltered);
        iterator = db.newIterator(options);
    }

    boolean takes(byte[] to) {
        return to.length <= boundBytes.capacity();
    }

    /** Moves on to the store as it is now, which is this version. */
    void moveTo(long present) throws RocksDBException {
        if (version != present) {
            iterator.refresh();
            version = present;
        }
    }

    void scan(byte[] from, byte[] to, Store.Visitor visitor) throws RocksDBException {
        boundBytes.put(0, to);
        bound.setLength(to.length);
        for (iterator.seek(from.length == 0 ? FIRST_KEY : from); iterator.isValid(); iterator.next()) {
            if (!visitor.visit(iterator.key(), iterator.value())) {
                return;
            }
        }
        iterator.status();
    }

    @Override
    public void close() {
        iterator.close();
        options.close();
        bound.close();
    }
}
