package org.crosswalk.credentials;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.attribute.PosixFilePermissions.asFileAttribute;
import static java.nio.file.attribute.PosixFilePermissions.fromString;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;

/** Files that only their owner can read, and that a crash leaves whole or absent. */
public final class PrivateFiles {
    private PrivateFiles() {}

    public static Path createFolder(Path folder) throws IOException {
        return Files.createDirectories(folder, asFileAttribute(fromString("rwx------")));
    }

    public static void write(Path file, String content) throws IOException {
        Path draft = Files.createTempFile(parent(file), ".draft", "");
        try {
            sync(Files.writeString(draft, content));
            publish(draft, file);
        } finally {
            Files.deleteIfExists(draft);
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
