package org.crosswalk.rocks;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.crosswalk.credentials.PrivateFiles;

/** One peer's data folder, locked for as long as this is open. A label in it gives its format and the peer's name. */
public final class DataFolder implements AutoCloseable {
    private static final String LABEL = "crosswalk-data";
    private static final String FORMAT = "1";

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
            return new DataFolder(path, lock);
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

    /** Fails unless the folder holds this peer's data, in a format that this version reads. */
    public static void checkLabel(Path path, String peer) throws IOException {
        Properties label = new Properties();
        try (var in = Files.newInputStream(path.resolve(LABEL))) {
            label.load(in);
        }
        if (!FORMAT.equals(label.getProperty("format"))) {
            throw new IOException(path + " has data format " + label.getProperty("format")
                    + ", and this version of Crosswalk reads format " + FORMAT);
        }
        if (!peer.equals(label.getProperty("peer"))) {
            throw new IOException(path + " holds the data of " + label.getProperty("peer") + ", not of " + peer);
        }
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
