package org.crosswalk.credentials;

import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A bundle is a network folder for one peer's machine: the whole definition, and that peer's secrets alone. */
public final class Bundles {
    private Bundles() {}

    public static void write(Path network, String peer, Path bundle) throws IOException {
        if (Files.exists(bundle)) {
            throw new IOException(bundle + " exists already; name a new folder");
        }
        Credentials credentials = Credentials.of(network, peer);
        for (String part : List.of("peers", "mappings")) {
            copy(network.resolve(part), Files.createDirectories(bundle.resolve(part)), "(?i).*\\.(sql|toml|map)");
        }
        copy(
                credentials.folder(),
                PrivateFiles.createFolder(Credentials.of(bundle, peer).folder()),
                "[^.].*");
        // The peer will mark only its own copy. A later bundle, for a machine that was lost, has to say that it has
        // run.
        credentials.markAsRun();
    }

    /** A copy keeps its file's permissions. */
    private static void copy(Path from, Path to, String names) throws IOException {
        if (!Files.exists(from)) {
            return;
        }
        try (Stream<Path> found = Files.walk(from, FileVisitOption.FOLLOW_LINKS)) {
            for (Path file : found.filter(Files::isRegularFile).toList()) {
                if (file.getFileName().toString().matches(names)) {
                    Path copy = to.resolve(from.relativize(file));
                    Files.createDirectories(copy.getParent());
                    Files.copy(file, copy);
                }
            }
        }
    }
}
