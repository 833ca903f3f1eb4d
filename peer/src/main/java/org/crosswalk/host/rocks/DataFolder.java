package org.crosswalk.host.rocks;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.crosswalk.core.migration.Migrations;
import org.crosswalk.core.store.Store;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.PrivateFiles;

/**
 * One peer's data folder, locked for as long as this is open. It has a {@link Label}. The folder may hold a user's files
 * too, which are never touched.
 */
public final class DataFolder implements AutoCloseable {
    /** The version of all that is stored in it. */
    public static final int FORMAT = Label.FORMAT;

    private static final String STORE = "store";
    private static final String TABLES = "tables";
    private static final String LOCK = "lock";
    private static final String CHANGED_BY_UPGRADE = "changed-by-upgrade.csv";
    private static final String CHANGED_BY_RECOVERY = "changed-by-recovery.csv";
    private static final String SCRATCH = ".crosswalk-scratch";

    /** The last is what a new file system comes with. */
    private static final Set<String> OWN_NAMES = Set.of(
            Label.FILE,
            STORE,
            TABLES,
            LOCK,
            SCRATCH,
            Replacement.CONVERTED,
            CHANGED_BY_UPGRADE,
            CHANGED_BY_RECOVERY,
            "lost+found");

    private final Path path;
    private final FileChannel lock;
    private final FileStore disk;
    private final long reserveBytes;
    private final Object scratchLock = new Object();
    private boolean hasHadStore;

    private DataFolder(Path path, FileChannel lock) throws IOException {
        this.path = path;
        this.lock = lock;
        this.disk = Files.getFileStore(path);
        this.reserveBytes = Math.min(64 << 20, disk.getTotalSpace() / 20);
    }

    public static boolean isOne(Path path) {
        return Files.exists(path.resolve(Label.FILE));
    }

    public static boolean holdsData(Path path) {
        return isOne(path) && (Files.exists(path.resolve(STORE)) || Files.exists(path.resolve(Replacement.CONVERTED)));
    }

    public static String peerOf(Path path) throws IOException {
        return Label.of(path).peer();
    }

    /** Makes the folder if there is none. */
    public static DataFolder open(Path path, String peer) throws IOException {
        if (Files.isRegularFile(path)) {
            throw new IOException(path + " is a file, not a folder");
        }
        for (String name : List.of(STORE, TABLES)) {
            if (Files.exists(path.resolve(name)) && !isOne(path)) {
                throw new IOException("%s is not a peer's data folder, and has a '%s' of its own; name another folder"
                        .formatted(path, name));
            }
        }
        FileChannel lock = FileChannel.open(PrivateFiles.createFolder(path).resolve(LOCK), CREATE, WRITE);
        try {
            if (!tryLock(lock)) {
                throw new IOException(path + " is in use by a running peer");
            }
            if (!isOne(path)) {
                new Label(peer, "").writeTo(path);
            }
            String owner = Label.of(path).peer();
            if (!owner.equals(peer)) {
                throw new IOException(path + " holds the data of " + owner + ", not of " + peer);
            }
            DataFolder folder = new DataFolder(path, lock);
            new Replacement(path, folder.store()).settle();
            folder.keepOthersOut();
            folder.emptyScratch();
            return folder;
        } catch (IOException e) {
            lock.close();
            throw e;
        }
    }

    /** Call it before credentials are made: new ones would only be in the way of the right ones. */
    public static void requireCredentials(Path path, Credentials credentials) throws IOException {
        if (holdsData(path) && !credentials.exist()) {
            throw wrongKeys(path, credentials.folder() + " is missing");
        }
    }

    private static IOException wrongKeys(Path path, String cause) {
        return new IOException(
                ("%s holds data that needs the keys it was written with, and %s. Put back the secrets/ that it"
                                + " ran with. If that is lost, 'crosswalk salvage' reads the rows out")
                        .formatted(path, cause));
    }

    private static boolean tryLock(FileChannel lock) throws IOException {
        try {
            return lock.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }

    /** Rows are in private folders in any case. The folder itself is closed only if nothing else is kept in it. */
    private void keepOthersOut() throws IOException {
        PrivateFiles.restrict(PrivateFiles.createFolder(tables()));
        boolean isOurs = Files.getOwner(path).equals(Files.getOwner(tables()));
        try (Stream<Path> entries = Files.list(path)) {
            if (isOurs
                    && entries.allMatch(
                            entry -> OWN_NAMES.contains(entry.getFileName().toString()))) {
                PrivateFiles.restrict(path);
            }
        }
    }

    /**
     * Ties the store to these keys, or fails if it was written with others. Under another network key its placeholders
     * would get new names, and under another peer key the log that its neighbours keep could not be read.
     */
    public void tieTo(Credentials credentials) throws IOException {
        if (!Files.exists(store())) {
            credentials.requireWholeKeys();
        }
        Label label = Label.of(path);
        Label tied = tied(needsConversion() ? label.format() : FORMAT, credentials);
        if (!label.equals(tied)) {
            tied.writeTo(path);
        }
    }

    /** Replaces a store of an earlier format, which must have been written with these keys, by what a conversion makes of it. */
    public void convert(Credentials credentials, BiConsumer<Store, Store> conversion) throws IOException {
        new Replacement(path, store()).make(conversion, tied(FORMAT, credentials));
    }

    private Label tied(int format, Credentials credentials) throws IOException {
        Label label = Label.of(path);
        String keys = credentials.fingerprint();
        boolean mayBeItsKeys =
                label.keys().equals(keys) || (label.keys().isEmpty() && !credentials.tieAllTheirStores());
        if (Files.exists(store()) && !mayBeItsKeys) {
            throw wrongKeys(path, credentials.folder() + " has others");
        }
        return new Label(format, label.peer(), keys);
    }

    /** Makes another data folder with this store, which must be closed, and ties that to other keys. */
    public void copyTo(Path other, Credentials credentials) throws IOException {
        try (DataFolder copy = open(other, Label.of(path).peer())) {
            Label label = Label.of(path);
            new Label(label.format(), label.peer(), credentials.fingerprint()).writeTo(other);
            copyFiles(store(), copy.store());
        }
    }

    private static void copyFiles(Path from, Path to) throws IOException {
        PrivateFiles.createFolder(to);
        try (Stream<Path> files = Files.list(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(file.getFileName()));
            }
        }
    }

    /** Whether its store is too old to be migrated in place. */
    public boolean needsConversion() throws IOException {
        return Label.of(path).needsConversion() && Files.exists(store());
    }

    /** Only the first call may make a new store. One that has vanished since may come back, as with a disk that has dropped off. */
    public synchronized RocksStore openStore() throws IOException {
        if (hasHadStore && !(isOne(path) && RocksStore.isIn(store()))) {
            throw new IOException("the data in " + path
                    + " is gone. Put it back, or start the peer again to have it recover from its neighbours");
        }
        RocksStore store = RocksStore.open(store());
        hasHadStore = true;
        try {
            // Only today's label keeps an earlier release from misreading the migrated records.
            if (Label.of(path).format() == FORMAT) {
                Migrations.run(store);
            }
        } catch (IOException | RuntimeException e) {
            store.close();
            throw e;
        }
        return store;
    }

    public Path path() {
        return path;
    }

    public Path store() {
        return path.resolve(STORE);
    }

    /** The copy of the tables that serves queries, which can be made again from the store. */
    public Path tables() {
        return path.resolve(TABLES);
    }

    /** The list of the rows that an upgrade has changed, if it has changed any. */
    public Path changedByUpgrade() {
        return path.resolve(CHANGED_BY_UPGRADE);
    }

    /** The same for the recovery of a neighbour whose rows are kept here. */
    public Path changedByRecovery() {
        return path.resolve(CHANGED_BY_RECOVERY);
    }

    /** Whoever uses the scratch folder of a running peer holds this. */
    public Object scratchLock() {
        return scratchLock;
    }

    /** Clears the place where a store is put together for a backup or from one, and returns a free path in it. */
    public Path emptyScratch() throws IOException {
        Path scratch = PrivateFiles.createFolder(path.resolve(SCRATCH));
        // RocksDB builds its copy under the second name first.
        for (String name : List.of(STORE, STORE + ".tmp")) {
            PrivateFiles.deleteAll(scratch.resolve(name));
        }
        return scratch.resolve(STORE);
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
