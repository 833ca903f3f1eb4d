package org.crosswalk.lab.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Whole folders at a time. Symbolic links are never followed. */
public final class Folders {
    private Folders() {}

    public static void write(Path folder, Map<String, String> files) throws IOException {
        for (Map.Entry<String, String> file : files.entrySet()) {
            Path path = folder.resolve(file.getKey());
            Files.createDirectories(path.getParent());
            Files.writeString(path, file.getValue());
        }
    }

    static void replace(Path target, Path source) throws IOException {
        delete(target);
        for (Path path : everythingIn(source)) {
            Files.copy(path, target.resolve(source.relativize(path)));
        }
    }

    public static void delete(Path folder) throws IOException {
        for (Path path : everythingIn(folder).reversed()) {
            Files.delete(path);
        }
    }

    static boolean contains(Path folder, String text) throws IOException {
        for (Path path : everythingIn(folder)) {
            try {
                if (Files.isRegularFile(path)
                        && Files.readString(path, ISO_8859_1).contains(text)) {
                    return true;
                }
            } catch (NoSuchFileException _) {
                // A running peer has just deleted it.
            }
        }
        return false;
    }

    private static List<Path> everythingIn(Path folder) throws IOException {
        if (!Files.exists(folder)) {
            return List.of();
        }
        try (Stream<Path> paths = Files.walk(folder)) {
            return paths.toList();
        }
    }
}
