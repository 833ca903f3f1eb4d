package org.crosswalk.rocks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.crosswalk.credentials.PrivateFiles;
import org.crosswalk.store.Store;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** The store on RocksDB. One thread reads and writes it; others may sync it or copy it. Failures are {@link StoreException}s. */
public final class RocksStore implements Store, AutoCloseable {
    private final Tuning tuning;
    private final RocksDB db;
    private final SyncMark mark;
    private final WriteOptions unsynced = new WriteOptions();

    /** Cursors that have served a scan since the last write. Scans nest, so there may be several. */
    private final Deque<Cursor> current = new ArrayDeque<>();

    /** Cursors from before the last write. They pin old files, so the next write closes those still here. */
    private final Deque<Cursor> stale = new ArrayDeque<>();

    private long writeCount;
    private long syncedSequence = -1;

    private RocksStore(Tuning tuning, RocksDB db, SyncMark mark) {
        this.tuning = tuning;
        this.db = db;
        this.mark = mark;
    }

    public static RocksStore open(Path folder) throws IOException {
        RocksDB.loadLibrary();
        SyncMark mark = new SyncMark(PrivateFiles.restrict(PrivateFiles.createFolder(folder)));
        Tuning tuning = new Tuning();
        try {
            requireSynced(mark.read(), tuning, folder);
            return new RocksStore(tuning, RocksDB.open(tuning.options, folder.toString()), mark);
        } catch (RocksDBException | IOException e) {
            tuning.close();
            mark.close();
            throw e instanceof RocksDBException ofRocks ? StoreException.of(ofRocks) : StoreException.damaged(e);
        }
    }

    /** It only reads: opening for writing would delete a damaged log, with the whole records behind the damage. */
    private static void requireSynced(long synced, Tuning tuning, Path folder) throws RocksDBException, IOException {
        if (synced == 0) {
            return;
        }
        if (!Files.exists(folder.resolve("CURRENT"))) {
            throw new IOException("its file CURRENT is missing");
        }
        try (RocksDB found = RocksDB.openReadOnly(tuning.options, folder.toString())) {
            if (found.getLatestSequenceNumber() < synced) {
                throw new IOException("its log has lost writes that were synced");
            }
        }
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        try {
            return db.get(key);
        } catch (RocksDBException e) {
            throw StoreException.of(e);
        }
    }

    @Override
    public void scan(byte[] from, byte[] to, Visitor visitor) {
        if (Arrays.compareUnsigned(from, to) >= 0) {
            return;
        }
        long writeCountBefore = writeCount;
        try {
            Cursor cursor = takeCursor(to);
            try {
                cursor.scan(from, to, visitor);
            } finally {
                (writeCount == writeCountBefore ? current : stale).push(cursor);
            }
        } catch (RocksDBException e) {
            throw StoreException.of(e);
        }
    }

    private Cursor takeCursor(byte[] to) throws RocksDBException {
        if (current.isEmpty() && !stale.isEmpty()) {
            stale.getFirst().refresh();
            current.push(stale.pop());
        }
        while (!current.isEmpty() && !current.getFirst().takes(to)) {
            current.pop().close();
        }
        return current.isEmpty() ? new Cursor(db, to.length, null) : current.pop();
    }

    @Override
    public Snapshot snapshot() {
        return new RocksSnapshot(db);
    }

    @Override
    public void write(List<Write> writes) {
        if (writes.isEmpty()) {
            return;
        }
        retireCursors();
        try (WriteBatch batch = new WriteBatch()) {
            for (Write write : writes) {
                byte[] value = write.value();
                if (value == null) {
                    batch.delete(write.key());
                } else {
                    batch.put(write.key(), value);
                }
            }
            db.write(unsynced, batch);
        } catch (RocksDBException e) {
            throw StoreException.of(e);
        }
    }

    private void retireCursors() {
        writeCount++;
        stale.forEach(Cursor::close);
        stale.clear();
        stale.addAll(current);
        current.clear();
    }

    /** It costs nothing if nothing was written since the last time. */
    @Override
    public synchronized void sync() {
        long sequence = db.getLatestSequenceNumber();
        if (sequence == syncedSequence) {
            return;
        }
        try {
            db.syncWal();
            mark.write(sequence);
        } catch (RocksDBException e) {
            throw StoreException.of(e);
        } catch (IOException e) {
            throw new StoreException("the store failed: " + e.getMessage(), e);
        }
        syncedSequence = sequence;
    }

    /** Makes a store in a new folder that holds this one as it is now. It links files where it can, so it is quick. */
    public void copyTo(Path folder) {
        try (Checkpoint checkpoint = Checkpoint.create(db)) {
            checkpoint.createCheckpoint(folder.toString());
        } catch (RocksDBException e) {
            throw StoreException.of(e);
        }
    }

    /** Reads every file of the store, and checks it against its checksums. */
    public void verify() {
        try {
            db.verifyChecksum();
        } catch (RocksDBException e) {
            throw StoreException.of(e);
        }
    }

    /** No other call may be under way, or follow. */
    @Override
    public void close() throws IOException {
        current.forEach(Cursor::close);
        stale.forEach(Cursor::close);
        db.close();
        unsynced.close();
        tuning.close();
        mark.close();
    }
}
