package org.crosswalk.rocks;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.crosswalk.credentials.PrivateFiles;

/** One peer's data folder, locked for as long as this is open. A label in it gives its format and the peer's name. */
public final class DataFolder implements AutoCloseable {
    static final String LABEL = "crosswalk-data";
    private static final String FORMAT = "4";

    private final Path path;
    private final FileChannel lock;
    private final FileStore disk;
    private final long reserveBytes;

    private DataFolder(Path path, FileChannel lock) throws IOException {
        this.path = path;
        this.lock = lock;
        this.disk = Files.getFileStore(path);
        this.reserveBytes = Math.min(64 << 20, disk.getTotalSpace() / 20);
    }

    public static boolean isOne(Path path) {
        return Files.exists(path.resolve(LABEL));
    }

    /** Makes the folder if there is none. */
    public static DataFolder open(Path path, String peer) throws IOException {
        if (Files.isRegularFile(path)) {
            throw new IOException(path + " is a file, not a folder");
        }
        FileChannel lock = FileChannel.open(PrivateFiles.createFolder(path).resolve("lock"), CREATE, WRITE);
        try {
            if (!tryLock(lock)) {
                throw new IOException(path + " is in use by a running peer");
            }
            if (isOne(path)) {
                checkLabel(path, peer);
            } else {
                PrivateFiles.write(path.resolve(LABEL), "format=" + FORMAT + "\npeer=" + peer + "\n");
            }
            DataFolder folder = new DataFolder(path, lock);
            folder.emptyScratch();
            return folder;
        } catch (IOException e) {
            lock.close();
            throw e;
        }
    }

    private static boolean tryLock(FileChannel lock) throws IOException {
        try {
            return lock.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }

    private static void checkLabel(Path path, String peer) throws IOException {
        try (InputStream label = Files.newInputStream(path.resolve(LABEL))) {
            String owner = peerOf(label, path);
            if (!owner.equals(peer)) {
                throw new IOException(path + " holds the data of " + owner + ", not of " + peer);
            }
        }
    }

    /** Reads a label, and fails unless this version knows its format. */
    static String peerOf(InputStream label, Path source) throws IOException {
        Properties fields = new Properties();
        fields.load(label);
        if (!FORMAT.equals(fields.getProperty("format"))) {
            throw new IOException(source + " has data format " + fields.getProperty("format", "unknown")
                    + ", and this version of Crosswalk reads format " + FORMAT);
        }
        return fields.getProperty("peer", "");
    }

    public Path path() {
        return path;
    }

    public Path store() {
        return path.resolve("store");
    }

    /** The copy of the tables that serves queries, which can be made again from the store. */
    public Path tables() {
        return path.resolve("tables");
    }

    /** Removes the folder in which a store is put together for a backup or from one, and returns its path. */
    public Path emptyScratch() throws IOException {
        Path scratch = path.resolve("scratch");
        PrivateFiles.deleteAll(scratch);
        // RocksDB builds its copy under this name first.
        PrivateFiles.deleteAll(path.resolve("scratch.tmp"));
        return scratch;
    }

    public long freeBytes() throws IOException {
        return disk.getUsableSpace();
    }

    /** The last of the room is kept back, so that edits are refused cleanly before a write can fail half way. */
    public boolean isNearlyFull() throws IOException {
        return freeBytes() < reserveBytes;
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
