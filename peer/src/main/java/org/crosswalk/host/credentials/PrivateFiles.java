package org.crosswalk.host.credentials;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.nio.file.attribute.PosixFilePermissions.asFileAttribute;
import static java.nio.file.attribute.PosixFilePermissions.fromString;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileOwnerAttributeView;
import java.security.GeneralSecurityException;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Files that only their owner can read, and that a crash leaves whole or absent. */
public final class PrivateFiles {
    /** Writes into an empty file. */
    public interface Content {
        void fill(Path draft) throws IOException;
    }

    /** Work under a lock. */
    public interface Change<T> {
        T make() throws IOException, GeneralSecurityException;
    }

    private PrivateFiles() {}

    /** Makes a folder and those above it, so that they outlast a power cut. */
    public static Path createFolder(Path folder) throws IOException {
        return create(folder, asFileAttribute(fromString("rwx------")));
    }

    /** The same for a folder that holds no secret. */
    public static Path createSharedFolder(Path folder) throws IOException {
        return create(folder);
    }

    private static Path create(Path folder, FileAttribute<?>... attributes) throws IOException {
        if (!Files.isDirectory(folder)) {
            create(parent(folder), attributes);
            Files.createDirectories(folder, attributes);
            sync(parent(folder));
        }
        return folder;
    }

    /** Syncs these files of a folder, and the folders on the way to them. */
    public static void syncAll(Path folder, Collection<String> files) throws IOException {
        Set<Path> paths = new HashSet<>(Set.of(folder));
        for (String file : files) {
            for (Path path = Path.of(file); path != null; path = path.getParent()) {
                paths.add(folder.resolve(path));
            }
        }
        for (Path path : paths) {
            sync(path);
        }
    }

    /** Closes a folder to all but its owner. */
    public static Path restrict(Path folder) throws IOException {
        return Files.setPosixFilePermissions(folder, fromString("rwx------"));
    }

    public static void write(Path file, String content) throws IOException {
        write(file, draft -> Files.writeString(draft, content));
    }

    /** The file is replaced only if {@code content} returns. */
    public static void write(Path file, Content content) throws IOException {
        if (!Files.isDirectory(parent(file))) {
            throw new NoSuchFileException(parent(file).toString());
        }
        Path draft = Files.createTempFile(parent(file), ".draft", "");
        try {
            content.fill(draft);
            sync(draft);
            publish(draft, file);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    /** Root may renew what a service's user has to read. */
    static void writeForFoldersOwner(Path file, String content) throws IOException {
        write(file, draft -> giveToFoldersOwner(Files.writeString(draft, content)));
    }

    /** A file lock keeps other processes out, and the monitor this one's other threads. */
    public static synchronized <T> T underLock(Path folder, Change<T> change) throws IOException {
        Path file = folder.resolve(".lock");
        try (FileChannel lock =
                FileChannel.open(file, Set.of(CREATE, WRITE), asFileAttribute(fromString("rw-------")))) {
            giveToFoldersOwner(file);
            lock.lock();
            return change.make();
        } catch (GeneralSecurityException e) {
            throw Tls.damaged(folder, e);
        }
    }

    private static void giveToFoldersOwner(Path file) throws IOException {
        if ("root".equals(System.getProperty("user.name"))) {
            Files.getFileAttributeView(file, FileOwnerAttributeView.class, NOFOLLOW_LINKS)
                    .setOwner(Files.getOwner(parent(file)));
        }
    }

    /** Deletes a folder, if it is there, with all that is in it. */
    public static void deleteAll(Path folder) throws IOException {
        if (Files.exists(folder)) {
            try (Stream<Path> paths = Files.walk(folder)) {
                for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                    Files.deleteIfExists(path);
                }
            }
        }
    }

    /** The folder appears with all its files at once. */
    static void writeFolder(Path folder, Map<String, String> files) throws IOException {
        Path draft = Files.createTempDirectory(parent(folder), ".draft");
        for (Map.Entry<String, String> file : files.entrySet()) {
            Path path = Files.createFile(draft.resolve(file.getKey()), asFileAttribute(fromString("rw-------")));
            sync(Files.writeString(path, file.getValue()));
        }
        sync(draft);
        publish(draft, folder);
    }

    private static void publish(Path draft, Path target) throws IOException {
        Files.move(draft, target, ATOMIC_MOVE);
        sync(parent(target));
    }

    private static Path parent(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().getParent());
    }

    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
