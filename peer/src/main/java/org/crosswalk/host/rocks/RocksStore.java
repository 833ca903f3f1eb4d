package org.crosswalk.host.rocks;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.crosswalk.core.store.Store;
import org.crosswalk.host.credentials.PrivateFiles;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * The store on RocksDB, which keeps no log of its own: a {@link BatchLog} holds what it has not flushed. One thread at a
 * time reads and writes it; others may sync and copy it. Failures are {@link StoreException}s.
 */
public final class RocksStore implements Store, Syncs, AutoCloseable {
    /** Format 4 used RocksDB's log, and this mark of a sequence number in it. */
    private static final String MARK_OF_FORMAT_4 = "synced-v1";

    private static final int UPKEEP_AFTER_BYTES = 1 << 20;

    private final NativePath path;
    private final Tuning tuning;
    private final RocksDB db;
    private final QueuedLog log;
    private final LastBatch last;
    private final Cursors cursors;
    private final AtomicLong writeCount = new AtomicLong();
    private long bytesSinceUpkeep;

    private RocksStore(NativePath path, Tuning tuning, RocksDB db, BatchLog log) {
        this.path = path;
        this.tuning = tuning;
        this.db = db;
        this.log = new QueuedLog(log, () -> lastFlushed(db, tuning));
        last = new LastBatch(packed -> apply(db, tuning, packed));
        cursors = new Cursors(db);
    }

    public static RocksStore open(Path folder) throws IOException {
        RocksDB.loadLibrary();
        PrivateFiles.restrict(PrivateFiles.createFolder(folder));
        NativePath path = new NativePath(folder);
        Tuning tuning = new Tuning(storedBytes(folder));
        RocksDB db = null;
        try {
            List<byte[]> unflushed = readUnflushed(tuning, folder, path);
            db = RocksDB.open(tuning.options, path.path().toString());
            for (byte[] batch : unflushed) {
                apply(db, tuning, LoggedBatch.packed(batch));
            }
            try (FlushOptions waiting = new FlushOptions().setWaitForFlush(true)) {
                db.flush(waiting);
            }
            Files.deleteIfExists(folder.resolve(MARK_OF_FORMAT_4));
            return new RocksStore(path, tuning, db, new BatchLog(folder, lastFlushed(db, tuning)));
        } catch (RocksDBException | IOException | StoreException e) {
            if (db != null) {
                db.close();
            }
            tuning.close();
            path.close();
            throw StoreException.of(e);
        }
    }

    /** What RocksDB has flushed into this folder, or one below it. It needs no lock, and is 0 for a folder that is missing. */
    public static long storedBytes(Path folder) {
        try (Stream<Path> tables =
                Files.find(folder, 2, (file, _) -> file.toString().endsWith(".sst"))) {
            return tables.mapToLong(file -> file.toFile().length()).sum();
        } catch (IOException | UncheckedIOException _) {
            return 0;
        }
    }

    static boolean isIn(Path folder) {
        return Files.exists(folder.resolve("CURRENT"));
    }

    /** It only reads: opening for writing would delete the files that a damaged store no longer lists. */
    private static List<byte[]> readUnflushed(Tuning tuning, Path folder, NativePath path)
            throws RocksDBException, IOException {
        long sequence = SyncMark.read(folder.resolve(MARK_OF_FORMAT_4));
        if (!isIn(folder)) {
            if (sequence == 0 && !BatchLog.isIn(folder)) {
                return List.of();
            }
            throw StoreException.damaged(new IOException("its file CURRENT is missing"));
        }
        try (RocksDB found = RocksDB.openReadOnly(tuning.options, path.path().toString())) {
            if (found.getLatestSequenceNumber() < sequence) {
                throw StoreException.lostWrites();
            }
            return BatchLog.readAfter(folder, lastFlushed(found, tuning));
        } catch (RocksDBException e) {
            // CURRENT has no checksum, so RocksDB takes a wrong name in it for a fault of the disk.
            String manifest =
                    Files.readString(folder.resolve("CURRENT"), ISO_8859_1).strip();
            throw new File(folder.toFile(), manifest).isFile() ? StoreException.of(e) : StoreException.damaged(e);
        }
    }

    private static long lastFlushed(RocksDB db, Tuning tuning) {
        try {
            return PackedBatch.number(db.get(tuning.flushedOnly, PackedBatch.NUMBER_KEY));
        } catch (RocksDBException e) {
            throw StoreException.of(e);
        }
    }

    private static void apply(RocksDB db, Tuning tuning, byte[] packed) throws RocksDBException {
        try (WriteBatch batch = new WriteBatch(packed)) {
            db.write(tuning.unlogged, batch);
        }
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        try {
            return last.find(key) instanceof Write write ? write.value() : db.get(key);
        } catch (RocksDBException e) {
            throw StoreException.of(e);
        }
    }

    @Override
    public void scan(byte[] from, byte[] to, Visitor visitor) {
        if (Arrays.compareUnsigned(from, to) >= 0) {
            return;
        }
        try {
            cursors.scan(last.prepareScan(from, to), from, to, visitor);
        } catch (RocksDBException e) {
            throw StoreException.of(e);
        }
    }

    @Override
    public void write(List<Write> writes) {
        if (writes.isEmpty()) {
            return;
        }
        writeCount.incrementAndGet();
        byte[] batch = PackedBatch.of(log.nextNumber(), writes);
        try {
            log.add(batch);
            last.replace(writes, batch);
            bytesSinceUpkeep += batch.length;
            if (bytesSinceUpkeep >= UPKEEP_AFTER_BYTES) {
                bytesSinceUpkeep = 0;
                cursors.closeIdle();
                tuning.follow(db, db.getLongProperty("rocksdb.live-sst-files-size"));
            }
        } catch (RocksDBException | IOException e) {
            throw StoreException.of(e);
        }
    }

    /** Any thread may ask. */
    public long writeCount() {
        return writeCount.get();
    }

    /** It costs nothing if nothing was written since the last time. */
    @Override
    public void sync() {
        try {
            last.apply();
            log.sync();
        } catch (RocksDBException | IOException e) {
            throw StoreException.of(e);
        }
    }

    @Override
    public void syncRelayed() {
        try {
            last.apply();
            log.syncWithSpare();
        } catch (RocksDBException | IOException e) {
            throw StoreException.of(e);
        }
    }

    /**
     * Makes a store in a new folder that holds this one as it is now. It flushes, so the copy needs no log, and it links
     * files where it can, so it is quick. It fails unless the copy opens with all that had been written.
     */
    public void copyTo(Path folder) {
        try (Checkpoint checkpoint = Checkpoint.create(db);
                NativePath parent = new NativePath(folder.toAbsolutePath().resolveSibling(""))) {
            String copy = parent.path().resolve(folder.getFileName()).toString();
            last.apply();
            long lastWritten = PackedBatch.number(db.get(PackedBatch.NUMBER_KEY));
            checkpoint.createCheckpoint(copy);
            requireCopyHas(copy, lastWritten);
        } catch (RocksDBException | IOException e) {
            throw StoreException.of(e);
        }
    }

    /** An open store never reads its MANIFEST, the list of its files. RocksDB takes some damage to that for a torn end, and drops the rest. */
    private void requireCopyHas(String copy, long batch) {
        try (RocksDB found = RocksDB.openReadOnly(tuning.options, copy)) {
            if (lastFlushed(found, tuning) < batch) {
                throw StoreException.ofCopy(new IOException("it lacks the latest writes"));
            }
        } catch (RocksDBException e) {
            throw StoreException.ofCopy(e);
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
        try (path;
                tuning;
                db) {
            cursors.closeIdle();
            log.close();
        }
    }
}
