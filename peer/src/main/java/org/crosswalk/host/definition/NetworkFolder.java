package org.crosswalk.host.definition;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** A network's files on disk. Hidden files and folders, which editors and version control leave, are passed over. */
record NetworkFolder(Path root) {
    static final int MAX_FILE_BYTES = 8 << 20;

    /** Relative paths, with forward slashes. */
    List<String> list(String subfolder) {
        if (!Files.isDirectory(root.resolve(subfolder))) {
            return List.of();
        }
        try (Stream<Path> paths = Files.walk(root.resolve(subfolder), FileVisitOption.FOLLOW_LINKS)) {
            return paths.filter(path -> !Files.isDirectory(path))
                    .map(path -> root.relativize(path)
                            .toString()
                            .replace(root.getFileSystem().getSeparator(), "/"))
                    .toList();
        } catch (IOException | UncheckedIOException e) {
            throw new Mistake(1, "the folder cannot be read: " + e);
        }
    }

    String read(String file) {
        try {
            Path path = root.resolve(file);
            if (!Files.isRegularFile(path)) {
                throw new Mistake(1, "this is not a file, or is a link that leads nowhere");
            }
            checkSize(Files.size(path));
            return Files.readString(path);
        } catch (CharacterCodingException e) {
            throw new Mistake(1, "the file is not UTF-8 text; save it with that encoding");
        } catch (IOException e) {
            throw new Mistake(1, "the file cannot be read: " + e);
        }
    }

    static void checkSize(long bytes) {
        if (bytes > MAX_FILE_BYTES) {
            throw new Mistake(1, "a file may have " + (MAX_FILE_BYTES >> 20) + " MiB");
        }
    }

    static boolean isHidden(String file) {
        return file.contains("/.");
    }

    /** To pass such a file over would leave its rows unsent, or take back those that it had sent. */
    static boolean isMisnamedMappings(String file) {
        return file.toLowerCase(Locale.ROOT).matches("mappings/.*\\.map\\.txt");
    }

    static boolean holdsMappings(String file) {
        return file.startsWith("mappings/") && file.toLowerCase(Locale.ROOT).endsWith(".map");
    }
}
