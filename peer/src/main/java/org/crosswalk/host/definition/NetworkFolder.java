package org.crosswalk.host.definition;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A network's files on disk. Hidden files and folders, which editors and version control leave, are passed over. */
record NetworkFolder(Path root) {
    static final int MAX_FILE_BYTES = 8 << 20;

    /** Relative paths, with forward slashes. */
    List<String> list(String subfolder) {
        if (!Files.isDirectory(root.resolve(subfolder))) {
            return List.of();
        }
        Path start = root.resolve(subfolder);
        List<String> files = new ArrayList<>();
        try {
            Files.walkFileTree(
                    start, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, new SimpleFileVisitor<>() {
                        @Override
                        public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                            files.add(name(file));
                            return FileVisitResult.CONTINUE;
                        }

                        // Editors and `apply` write hidden drafts, which can be gone between the listing and the look
                        // at them.
                        @Override
                        public FileVisitResult visitFileFailed(Path file, IOException problem) throws IOException {
                            return isHidden(name(file))
                                    ? FileVisitResult.CONTINUE
                                    : super.visitFileFailed(file, problem);
                        }

                        private String name(Path file) {
                            return (subfolder
                                            + file.toString()
                                                    .substring(start.toString().length()))
                                    .replace(root.getFileSystem().getSeparator(), "/");
                        }
                    });
            return files;
        } catch (IOException e) {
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

    /** The peer in whose folder a file is, or null. */
    static @Nullable String peerOf(String file) {
        String[] parts = file.split("/", -1);
        return parts.length > 2 && parts[0].equals("peers") ? parts[1] : null;
    }

    static boolean isHidden(String file) {
        return file.contains("/.");
    }

    /** To pass such a file over would leave its rows unsent, or take back those that it had sent. */
    static boolean isMisnamedMappings(String file) {
        return file.startsWith("mappings/") && file.toLowerCase(Locale.ROOT).endsWith(".map.txt");
    }

    static boolean holdsMappings(String file) {
        return file.startsWith("mappings/") && file.toLowerCase(Locale.ROOT).endsWith(".map");
    }
}
