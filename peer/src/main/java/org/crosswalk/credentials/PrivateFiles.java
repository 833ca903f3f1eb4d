package org.crosswalk.credentials;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.attribute.PosixFilePermissions.asFileAttribute;
import static java.nio.file.attribute.PosixFilePermissions.fromString;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Files that only their owner can read, and that a crash leaves whole or absent. */
public final class PrivateFiles {
    /** Writes into an empty file. */
    public interface Content {
        void fill(Path draft) throws IOException;
    }

    private PrivateFiles() {}

    public static Path createFolder(Path folder) throws IOException {
        return Files.createDirectories(folder, asFileAttribute(fromString("rwx------")));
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

    /** Deletes a folder, if it is there, with all that is in it. */
    public static void deleteAll(Path folder) throws IOException {
        if (Files.exists(folder)) {
            try (Stream<Path> paths = Files.walk(folder)) {
                for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(path);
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
