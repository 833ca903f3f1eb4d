package org.crosswalk.rocks;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CancellationException;
import org.crosswalk.store.Store;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;

/** It gives up once its thread is interrupted, so that the store can be closed without waiting for long work. */
final class RocksSnapshot implements Store.Snapshot {
    private final RocksDB db;
    private final Snapshot snapshot;
    private final ReadOptions options;
    private final Deque<Cursor> idle = new ArrayDeque<>();

    RocksSnapshot(RocksDB db) {
        this.db = db;
        snapshot = db.getSnapshot();
        options = new ReadOptions().setSnapshot(snapshot);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        requireWanted();
        try {
            return db.get(options, key);
        } catch (RocksDBException e) {
            throw StoreException.of(e);
        }
    }

    @Override
    public void scan(byte[] from, byte[] to, Store.Visitor visitor) {
        requireWanted();
        while (!idle.isEmpty() && !idle.getFirst().takes(to)) {
            idle.pop().close();
        }
        Cursor cursor = idle.isEmpty() ? new Cursor(db, to.length, snapshot) : idle.pop();
        try {
            cursor.scan(from, to, (key, value) -> {
                requireWanted();
                return visitor.visit(key, value);
            });
        } catch (RocksDBException e) {
            throw StoreException.of(e);
        } finally {
            idle.push(cursor);
        }
    }

    @Override
    public void close() {
        idle.forEach(Cursor::close);
        options.close();
        db.releaseSnapshot(snapshot);
    }

    private static void requireWanted() {
        if (Thread.currentThread().isInterrupted()) {
            throw new CancellationException("the store is closing");
        }
    }
}
