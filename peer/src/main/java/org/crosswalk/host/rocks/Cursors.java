package org.crosswalk.host.rocks;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.crosswalk.core.store.Store;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Serves the scans of a store. A seek reads a block of every level, unless the level's filter rules it out. The filters know the
 * first {@link Tuning#FILTERED_BYTES} of each key, so they serve a scan whose keys all have those in common, and no other.
 */
final class Cursors {
    private final RocksDB db;

    // The cursors that are not in use. Scans nest, so there may be several of each kind.
    private final Deque<Cursor> filtered = new ArrayDeque<>();
    private final Deque<Cursor> unfiltered = new ArrayDeque<>();

    Cursors(RocksDB db) {
        this.db = db;
    }

    /** @param version differs after each batch that RocksDB has taken */
    void scan(long version, byte[] from, byte[] to, Store.Visitor visitor) throws RocksDBException {
        boolean isFiltered = isWithinOnePrefix(from, to);
        Deque<Cursor> idle = isFiltered ? filtered : unfiltered;
        while (!idle.isEmpty() && !idle.getFirst().takes(to)) {
            idle.pop().close();
        }
        Cursor cursor = idle.isEmpty() ? new Cursor(db, version, isFiltered, to.length) : idle.pop();
        try {
            cursor.moveTo(version);
            cursor.scan(from, to, visitor);
        } finally {
            idle.push(cursor);
        }
    }

    /** Whether {@code to}, which comes after {@code from}, has the same filtered bytes, or is the very first key behind all that have. */
    private static boolean isWithinOnePrefix(byte[] from, byte[] to) {
        int last = Tuning.FILTERED_BYTES - 1;
        if (from.length <= last || to.length <= last || !Arrays.equals(from, 0, last, to, 0, last)) {
            return false;
        }
        return to[last] == from[last] || (to[last] == (byte) (from[last] + 1) && to.length == last + 1);
    }

    /** A cursor keeps the memtables and files that it last saw. */
    void closeIdle() {
        filtered.forEach(Cursor::close);
        filtered.clear();
        unfiltered.forEach(Cursor::close);
        unfiltered.clear();
    }
}
